# Resends of busy senders never drained

- **Topic:** Admission and load

**Found by** a model that tested the chain's limits on real processes.

1,000 wallets paid 2,500 a second through an rpc node with one core, of which they took half. The log was paused for 40 s, and the wallets repeated each shed send after 1 s, as the error told them to. When the log was back, the node paid 8 a second and shed 250,000. The backlog grew from 100,000 to 372,000 in two minutes.

**The cause.** The gate took a random part of what was offered. With a hundred sends waiting for each wallet, 99 in 100 of those stood behind a missing nonce, and [were shed again](../no-send-behind-a-shed-nonce.md) after their signatures had been checked. The larger the backlog, the smaller was the useful share.

**The fix.** A client that repeats a large backlog has it [taken oldest first](../resends-in-line.md). With the same wallets, the backlog is gone in about 20 s.

**Cost.** Such a client's requests can take 1.5 s, and after a long outage some of its sends can be refused for a missing nonce. A node that sheds remembers up to a million hashes.

**Tests.** `a_large_backlog_of_resends_is_taken_in_any_order_and_passes_no_send_of_its_batch`, and `a_backlog_drains_at_nearly_the_gates_rate_and_no_send_waits_long_for_an_older_one`.
