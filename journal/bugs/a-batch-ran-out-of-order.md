# A batch of sends ran out of order

- **Topic:** Admission and load

**Found by** a model that tested clients from outside. Release 0.4.0 has it too.

**How it showed.** In a batch, A funded N, N drew all of an allocation, and B then drew on it. B was paid, and N was refused. A synchronous send also overtook the plain sends before it, and was rejected for funds that they brought.

**Cause.** A send that has to be judged afresh held back only [its own sender's](a-later-send-changed-an-earlier-rejection.md) later sends. And each method's calls formed a group of their own.

**Fix.** Such a send holds back all that follow it. The two methods form one group in a batch that has both.

**Tests.** `no_send_of_a_batch_overtakes_one_that_an_earlier_send_has_funded` and `plain_and_synchronous_sends_of_one_batch_keep_their_order`. `no_later_nonce_overtakes_a_send_that_is_shed_after_a_second_look` relied on a bystander's overtaking to wake the log's feed, so its bystander now comes first.

**Cost.** Each send whose coins have yet to show delays the rest of its batch by two round trips to the log. After 64 of those or 5 s, further ones are in doubt. A batch that funds many wallets should put all the funding first.
