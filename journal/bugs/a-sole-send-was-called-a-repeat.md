# A sole send was called a repeat

- **Topic:** Wallets

**Found by** a model that tested the send path from outside.

**How it showed.** A wallet's first and only send got `already known`. The manual tells a wallet that has not retried to sign such a payment again with the next nonce, so it would pay twice.
With half of the log's replies lost, a stream of rejections, and other clients that hung up after 100 ms, 124 of 708 sole sends got that answer.

**Cause.** One call to the log carries many wallets' sends, and the log knows a retry's own copies by the call's number and their places in it. The first attempt landed and its reply was lost. A barrier voided the second.
The third must leave out the sends that have been answered, so it had other places and a new number. The log then named the first attempt's copies as repeats.

**Fix.** The node notes whether any earlier attempt may have landed. If one has and the call was renumbered, a repeat is answered `in doubt`. Such a call also ends within 5 s, while the log still remembers its first attempt.
The same note keeps the node from saying that a send was shed when the log's backlog filled between two attempts. The tester's script then found 0 of 690.

| Not chosen (argued) | Why |
| --- | --- |
| Keep the answered sends in the retry | They would get a newer mark, which breaks [the fence](../a-fence-without-a-clock.md). |
| Give each send its own identity in the log | It would let these wallets have their hash, but adds bytes to every record for a case that needs three faults at once. |

**Tests.** `a_sole_send_is_no_repeat_although_others_in_its_call_to_the_log_hang_up` and `a_send_is_not_called_shed_if_an_earlier_attempt_may_have_added_it`.
