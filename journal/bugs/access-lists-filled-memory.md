# Access lists and estimates filled an rpc node's memory

- **Topic:** Admission and load

**Found by** a model that tried to break the bound on waiting results from outside.

**How it showed.** One batch of `eth_createAccessList`, whose calls each made a leg and returned 2.5 MB, took a node from 47 MiB to as much as 1,544 MiB while Harrowgate was 300 ms away. Estimates did the same.

**Cause.** Both kept the call's whole output while Harrowgate checked its legs, though neither returns it. Only `eth_call` counted what it kept.

**Fix.** The output is dropped on the thread that made it. The check of legs now counts whatever waits for it, for calls, estimates, fills and access lists: the legs, and an output or a list. An estimate that reverts no longer keeps its data while the sender is checked.

**Test.** `outputs_do_not_pile_up_while_their_legs_are_checked`, which reached 1,005 MiB without the fix.

**What it costs.** An estimate with over four legs, or a long access list with a leg, gets `busy` while its client's share of `results` is full.
