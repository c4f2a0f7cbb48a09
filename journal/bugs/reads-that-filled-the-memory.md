# Traced calls and archived blocks filled an rpc node's memory

- **Topic:** Admission and load

**Found by** two models that tested past state and overload from outside.

**How it showed.** One anonymous client took a node to between 4 and 9 GiB, with a few hundred `debug_traceCall`s or with 36 reads of large archived blocks.

**Cause.** Memory was bounded only by the number of workers while a result was made, and by the budget of replies once it was finished. A traced call fell between the two, since it gave its worker back and queued for another to be rendered. And a read of the archive did all its work under one of 72 turns that were sized for waiting.

**Fix.** A traced call takes its largest possible size from a new budget, `results`, before it runs. A large output of `eth_call` is counted there while its legs are checked. `debug_traceTransaction` reads its outcome only once it has a worker.

A read of the archive starts with a reach that allows 4 MiB, checked before chunks are fetched, before they are unpacked, and as the reply grows. One that needs more fails as out of reach and starts again under one of three large turns, just as a read already goes from memory to the disk.

**Rejected.** Charging a growing reply to the budget of replies would let 36 reads each build a part and then all fail. Waiting for a large turn on the archive's thread would keep the small turns from everybody else. Keeping the worker during the check of legs would let an outage of Harrowgate stop all calls.

**Cost.** A client has at most four traced calls in progress, besides the reserve, and two large archived reads. A large read fetches its first 4 MiB twice.

**Tests.** `traced_calls_do_not_pile_up` peaked at 2,871 MiB before and 689 MiB after. `only_a_few_large_replies_are_made_from_the_archive_at_once` peaked at 3,082 MiB before and 543 MiB after. Each figure is one run of a debug build on four cores.
