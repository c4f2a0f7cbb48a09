# One client, or one rpc node, held up a front

- **Topic:** Admission and load

**Found by** a model that tested fronts. Neither fault gave a wrong answer, but both stopped other wallets' payments.

**Large errors.** Twelve connections made calls that reverted with 1 MiB each, through a front whose rpc node had a link of 1 Gbit/s. Other wallets' sends took 7 to 8 s, and the front failed `/ready`.
Long results went in pieces and were counted, but errors were not. Everything then waited in one queue for the session, ahead of verdicts on sends and the node's condition.

Errors now go as results do. Pieces alone would not have been enough, since hundreds of calls each have one on its way. So anything over 4 KiB, and every notification, waits for its client's turn, and only 1 MiB of those is in the queue.
A second queue for small items was considered, but one client's pieces would still have held up another's blocks.
The same script now sees a slowest send of 0.53 s on a busy machine, against 0.05 s straight at the rpc node, and the front stays ready. The rest is probably the link's own buffers.
Only the error's passage in pieces has a test, in `reads_and_their_errors_are_the_same_as_at_an_rpc_node`.

**An rpc node without the log.** A front tells every rpc node where its appends ended, and the node took that for word from the log. A read waits up to 15 s for a log that seems only slow, so fills hung for that long beside a fit node.
The two kinds of news are now kept apart. A front also moves its open questions when a node that it was using falls behind, and not only when it falls silent. Those fills now take 3.0 s.
The test is `reads_do_not_wait_at_a_node_that_has_lost_the_log_while_the_front_appends`.
