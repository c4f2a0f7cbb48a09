# A review skipped pieces that it could not read

- **Topic:** Restores and recoveries

**Found by** two models that tested from outside, one the officers' commands and one the operator's tools.

**How it showed.** One piece had a flipped bit, or the bucket answered 500 for ten seconds. `reopen` passed with no word, and a token that had been replaced took a bank's cash.

**Cause.** The search of the lost history went on past a lost piece, so that the rest would still count, and then declared itself finished.

**Fix.** It carries over what it could read, and stays unfinished while the entries have a gap. `reopen` then needs `--without-archive`. A later try leaves out what is already in the record of acts, or it would undo the operator's liftings every two seconds.

**Test.** `reopen_refuses_while_a_piece_is_lost_and_the_others_are_carried_over`.

**What it costs.** The leader reads the lost history again every two seconds, until it is whole or the review ends.
