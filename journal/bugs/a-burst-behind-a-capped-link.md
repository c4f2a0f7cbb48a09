# One burst stopped the chain behind a capped link

- **Topic:** Links and followers

**Found by** a model that tested the public ports from outside. The case of builders whose links are below the load was known from the fault workloads.

**How it showed.** With one participant's verifiers capped at 10 Mbit/s, a burst of 4 MB stopped the head for all the 90 s that it was watched. It moved a second after the cap was lifted.

**Cause.** Only a whole batch counted as progress. The follower took its source for silent, and asked every replica for the same batch, so that each got a fifth of the link. All
attempts were dropped after 8 s, or with their connections at the ping's timeout, and began again. A builder that was always behind had two more troubles: its calls waited behind its own
feeds, and it opened no block while 10,000 records were unread.

**Fix.** An attempt stays open while its bytes arrive. Once two sources are sending the batch, the others are dropped and no more are asked. One source alone would not do, because the slow link may be
the source's. A feed that is dropped in full flow closes its connection, so that its window is not sent in vain. Feeds have a connection apart from calls. A builder waits 5 s at most to read the log.

**Tests.** `a_feed_gets_a_batch_that_all_sources_at_once_could_not_bring_in_time`, and in the simulation `builders_that_never_catch_up_with_the_log_still_move_the_head`.

**Cost.** A follower has one more connection to each source. A batch that is slow to arrive can take twice its time on the link.
