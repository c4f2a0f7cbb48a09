# A move of the archive that missed one host went unseen

- **Topic:** Restores and recoveries

**Found by** a model that followed the manual's procedures from outside, with a slip in each.

**How it showed.** The archive was moved as documented, but one host's replicas were not restarted. Once they led, they wrote only to the old place. `status` exited with 0, and a restore from the new place brought head 57 back as 10, also with 0.

**Cause.** Each leader checked only its own archive. The one comparison between replicas comes before a segment is dropped, which is a day later by default.

**Fix.** Every 5 s each leader asks every replica of both groups for the object that it stored last. If one's archive answers and lacks it, `status` fails and names that replica, and the alert fires.
This also finds a folder that exists on each host and is not shared.

**Rejected (argued).** Comparing the URLs in `status` misses the folder that is not shared, and fails where hosts mount one folder under different paths. Asking only for a majority misses a move that reached one group and not the other.

**Test.** `status_fails_while_a_move_of_the_archive_has_missed_a_replica`.

**Cost.** Each replica makes up to two more requests to the archive every 5 s. `status` fails in the middle of a move, until the last replica has restarted. A restore still cannot know of a place that it was not given.
