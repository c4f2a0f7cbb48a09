# Health checks passed while nobody was paid

- **Topic:** The operator's tools and the manual

**Found by** models that tested the operator's page, the lease and the chain's limits on real processes.

| The state | What the operator saw |
| --- | --- |
| Proofs were five times as slow, on a chain with deadlines, and none of 84 payments was made. | The page said "Running" for 37 of 60 s, and `kestrel status` agreed. |
| The archive was away, and the lease was running out. | The page said "Running" until the chain stopped. |
| The ledger's leader knew that the archive had lost a run of old rows, and was storing it again. | `kestrel status` passed, and no alert's metric was set. |
| A node shed nearly every send for minutes, or blocks committed minutes behind the log. | `kestrel status` passed. |
| The state had not been archived for a long time. | `kestrel status` printed that, and passed. |
| Every blocking thread of a ledger replica waited for the archive. | `/ready` passed. |

**Cause.** A chain counted as well while its head moved, but blocks of refusals move the head too. And the page, the command and the alerts each had their own list of what else is wrong.

**The fix.** `Problems::find`, in `kestrel_node::problems`, is now the one list. The command fails for each entry, the page shows each, and `kestrel_problem` exports those that a node reports of itself.

- An rpc node says when the head block expired more fresh payments than it made, or was empty and too late for any. A payment that had waited for a nonce does not count, or one wallet could fail the check on an idle chain. Nor does one that was sent after its own `acceptBefore`: the first version counted those, and a model that tested it showed `STALLED` with one free send a block.
- It says when the head has stayed far behind the log for 10 s, and when it has shed sends for 10 s.
- A lost run is reported from when it is found until it is stored again.
- A replica's heartbeat goes through its pool of blocking threads, so a replica with none left counts as frozen. It then fails `/ready`, and gives up the lead.
- A failing `/ready` gives its cause.

**`/ready` still passes when the whole chain is at fault.** A balancer would otherwise drop every node at once, and wallets could no longer learn that their payments have expired.

**Cost.** `kestrel status` now exits with 1 in a lasting overload, and while a long backlog drains.

**Tests.** `tests/page/problems.test.ts`, `a_chain_whose_head_moves_has_a_problem_while_wallets_are_not_paid_in_time`, `each_loss_in_the_archive_is_found_and_mended_from_the_disk` and `a_node_whose_blocking_threads_are_all_taken_is_frozen`.
