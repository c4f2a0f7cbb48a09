# A forced recovery of the log got an honest builder barred

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's commands from outside.

**How it showed.** Harrowgate had given holds for records that the recovery lost. A verifier on an empty disk executed the recovered log, met an entry for another question, and objected. With one builder the chain stood until `lift-bar`.

**Cause.** The hold list outlived the records that it was made from, and an objection could not tell that from a lie.

**Fix.** Harrowgate now empties the list when it hears of the recovery ([commit-over-lost-records](commit-over-lost-records.md)). That alone leaves a race, since a verifier can read the recovered log before Harrowgate has heard.
So a verifier asks the log which history it has just before it objects, and keeps quiet unless the list is for that one. Adding the recovery to `Object` was suggested, but objections are stored in Raft entries, and old ones would no longer decode.

**Test.** `forcing::a_builder_is_not_barred_for_records_that_the_log_lost_even_before_harrowgate_has_heard`.

**Cost.** One read of the log for each objection, so no builder is barred while the log is down.
