# Large batches through a front had no deadline, and held up other calls

- **Topic:** Wallets

**Found by** the model that fixed both bugs for other paths, by reading. A model that stressed release 0.4.0 had found those.

**How it showed.** A batch of 1,000 archived blocks through a front, with a store of 1 s a call, was answered after over 30 s, when a stock client has long gone. On a link of 2 Mbit/s, the answer to 10,000 status queries held another call for 8.1 s of its 8.7 s.

**Cause.** A front passes on each call alone, so the rpc node did not know that it was in a batch. Statuses do go as a group, but only a lone call's answer was sent in pieces.

**Fix.** Each question carries its batch's age. A group's answers go in pieces once they pass 16 KiB.

**Tests.** `a_batch_through_a_front_gives_what_it_has_once_its_time_is_up` and `calls_overtake_the_answer_to_a_large_batch_of_statuses`.

**What it costs.** A large group takes a round trip to the rpc node for each 256 KiB, and one more. The session has two new optional fields and one new message, which a front of release 0.4 is never sent. So both fixes need the front and the rpc node to be upgraded.
