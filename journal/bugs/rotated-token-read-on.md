# A rotated token went on reading

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it showed.** In three ways. A batch of listings that was sent before a rotation showed allocations made up to 29 s after it. A repeated command gave the old token the result of a command that the new token had made. And a replica that was cut off served a subscription's backlog for 27 s.

**Cause.** The token was checked only before the wait. A repeat is answered from the disk, so the machine never checked it at all. A subscription looked for a stall only once it had caught up.

**Fix.** Every read checks the token again when it has its answer. That needs no barrier: if the token still stands on this replica, all that the read saw came before the rotation. A repeat, a queued write and `over_share` wait for a barrier and then check it, and a commit checks it after waiting for its turn. If the request itself may have applied the write, the refusal becomes -32010. A subscription watches its token and its replica beside the sending.
Answering -32010 for every repeat that reached the leader was the first idea. It would have told an old token to try again, so `submit_noting_doubt` now says whether there was an earlier attempt. Storing the token's hash with each result would have changed replicated rows.

**Tests.** `tokens::a_rotated_token_gets_no_commands_result_from_any_replica`, `archiving::a_read_that_waits_for_the_archive_holds_up_no_subscription_and_ends_with_its_token` and `sockets::a_replica_that_is_cut_off_ends_a_subscription_that_has_a_backlog`.

**Cost.** A repeat now needs a quorum and one barrier, as a read does. What a socket's buffers hold at the rotation is still delivered.
