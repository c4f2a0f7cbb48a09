# A flood of simulations at a front ended others' subscriptions

- **Topic:** Admission and load

**Found by** a model that tested floods from outside.

**How it showed.** One client kept 64 batches of 1,000 calls of `eth_simulateV1` at a front with two rpc nodes, all on four cores. Another client's subscription to statuses ended with "the rpc node behind this subscription lags", and its calls took up to 2.9 s.

**The cause.** An rpc node counts as silent once it has not told its condition for 400 ms, and subscriptions to statuses then end. That answer was late for two reasons:

- Only questions of over 32 KiB took turns in a session. Thousands of smaller ones stood ahead of everything else, in the order of arrival.
- The front's own threads were up to 0.8 s behind, and it took that for the rpc node's silence.

**The fixes.** Reads and new subscriptions take their bytes from the session's budget `rpc_questions`, in which a client has 1 MiB. An rpc node takes questions in order, so any answer frees the room of all earlier ones. Nothing changes on the wire.
And the time for which the session's own task was overdue no longer counts as silence.

| Floods of 5 s, on debug builds and a busy machine | A node was seen to be silent in | The subscription ended in |
| --- | --- | --- |
| Before | 4 of 6 | 3 |
| With the budget alone | 10 of 16, for a moment | 1 |
| With both | 0 of 8 | 0 |

**The tests.** `a_flood_of_simulations_ends_no_other_clients_subscription` and `a_front_does_not_take_its_own_busy_threads_for_an_rpc_nodes_silence`.

**The cost.** One client can send an rpc node about 1 MiB of reads for each round trip through one front, or for each 50 ms more if all are slow. The effect on throughput was not measured. A front that is short of CPU takes longer to leave a paused rpc node.

**Not changed.** Answers of up to 4 KiB take no turns on the way back. We did not try a flood of those on a narrow link.
