# A repeated batch rejected the wallets that it had funded

- **Topic:** Admission and load

**Found by** a model that tested the core under faults, on real processes.

**How it showed.** A batch in which each wallet funds the next went to an rpc node, and a moment later to a front, while another rpc node paused now and then. The second copy got `already known` for a funder, and `insufficient_funds` for all the wallets after it. Those payments were made. It showed in 32 of 108 batches.

**Cause.** One round judges a batch's undecided sends side by side, at different nodes and moments. So a payee could be judged before the other copy had appended its funder, and the funder afterwards. A lack of funds was judged again only behind a send that this copy was to append.

**Fix.** It is also judged again behind a send that the same round has found in the log.

**Test.** `a_lack_of_funds_stands_only_if_it_was_found_after_every_earlier_copy` in `crates/front`.

**Cost.** A true lack of funds behind such a send takes one more round, which counts toward the limit of 64.
