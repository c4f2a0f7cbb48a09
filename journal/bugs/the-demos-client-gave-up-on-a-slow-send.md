# The demo's client called an accepted send a failure

- **Topic:** The operator's tools and the manual

**Found by** a run of CI on a machine with a load average of over 200.

**How it showed.** `a_refused_withdrawal_costs_nothing_and_frees_its_nonce` failed with "no endpoint answered", although the last endpoint had said `already known`. The demo uses the same client.

**Cause.** By that message, one rpc node took the transaction and gave no hash in time. The next rightly called the same bytes a repeat, and the client counted both as no answer.

**Fix.** After a send that stayed in doubt, the client asks for the transaction's status, as the manual tells wallets to.

**Test.** `a_send_that_was_in_doubt_succeeds_if_it_has_a_status`, which tests new code.

**Cost.** One more call, after a failure.

The same run failed `followers_recover_from_any_disk`. That test damages a follower's oldest checkpoint, and took it for the only one, but a slow run leaves time to save another. It now removes the others first.
It also failed `a_ledger_that_goes_back_or_forks_stops_a_running_follower`, whose forked ledger reached past the end of its log. Either alarm was then right, and they raced. That log is now long enough.

## One fault at the first rpc node

**Found by** a model that read this fix and tried to break it. With a healthy second node, the demo still failed if the first lost a send's reply, could not tell, or was frozen.

**Fix.** A resend that is called `refused` has been taken. The client goes on to the next node after -32002, and starts past a node that was silent.

**Tests.** `an_rpc_node_that_cannot_tell_or_is_silent_is_passed_over` and `a_send_whose_reply_was_lost_succeeds_if_the_next_node_calls_it_refused`.

**Cost.** A frozen node still costs the first call 30 s.

**A first node that had lost the log.** A model that read that fix cut only the first rpc node off from the log. Every call started there and waited 5 to 8 s for its error, so with short blocks the demo ran out of time. The client moved on only after a timeout.
It now starts at the rpc node that it asked last, which costs nothing. `an_rpc_node_that_cannot_tell_or_is_silent_is_passed_over` counts the calls.
