# Moving a group of one back to its first name forked it

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** A group of one was moved to a second replica, and back to the first name on an empty folder. That replica elected itself while it caught up, and
acknowledged commands that were then lost.

**Cause.** It replayed the log from the start, whose first membership made it the only voter, and an only voter stands at once.

**Fix.** `elect/standing.rs` has two rules. No replica stands while a leader has told it of a commit beyond its log, unless an operator has since forced the group on. That is
forgotten at a restart, so a replica that seems to be the only voter also does not stand while its vote is for another member that has written nothing in its log. Such a
replica no longer raises `history_lost` for its old mark either. Both rules only refuse, so the model's result stands.

Refusing former names was rejected, since it hides the cause. Applying the second rule to larger groups was rejected too: after a retired leader's failed election, every voter would wait for ever.

**Test.** `replacing::a_newcomer_with_a_former_members_name_does_not_elect_itself_on_the_first_membership`, with and without a restart.

**Cost.** By argument, a group of one halts if its retiring replica is elected again during the change and then dies for good before it sends an entry. `kestrel replica recover --force` ends that.
