# One relay could stop the chain with truly signed batches

- **Topic:** Links and followers

**Found by** a model that stood a mock relay before an unchanged verifier.

**How it showed.** The relay asked a log replica for the same old range every 100 ms, and passed on the answer. The head stood still for good, while the verifier stayed ready and never changed its source.
A second mock gave a restarted verifier its backlog at the pace at which it had been made, and finality stayed at 35 s. No answer was wrong.

**Cause.** A follower measured a relay's progress by the time at which each batch was signed, and a replica signs any range on request. It also measured only how a lag changes, so the lag with which a stream began was kept.

**Fix.** A batch that repeats a record, a commit or an entry of the hold list counts as no progress. And the watchdog already learns both groups' true ends, so a relay that has been waited for 4 s without delivering one of those is left.

**Rejected.** The second rule alone misses a hold list that is held back, since no linearizable read gives its end. Counting only batches with nothing new would let a relay add one record to each.
Having each follower compare its relay with a replica would bring back the load that relays take off. A relay is not named for either, since an honest one that is behind does the same.

**Tests.** `a_relay_that_has_old_data_signed_again_and_again_is_left` and `a_relay_that_keeps_its_follower_as_far_behind_as_it_began_is_left`.

**Cost.** A follower that catches up through relays on a narrow link changes its relay after 4, 8 and 16 s and so on, and loses what was in flight each time.
