# A forced recovery that lost nothing reordered blocks

- **Topic:** Restores and recoveries

**Found by** two models that tested from outside, one the core and one the operator's tools.

**How it showed.** A group lost power, one replica stayed dead, and the operator forced the rest to go on. No record was lost. But a wallet that had `success` in a sealed block ended with `allocation_insufficient`, and a later one was paid.

**Cause.** A recovery threw the lost order away on purpose, since the log might have given those positions to other records. The journal said so, and the manual did not.

**Fix,** in protocol version 5. A forced recovery [marks the list as lost](an-open-block-was-reordered.md), as a freeze does. A verifier executes it on the recovered log, and the order is kept as far as the two agree. No builder is blamed for the rest.
Keeping the sealed blocks' reports with no check would have been one line, but it would have left out the open block. A restore still cuts the list at once, since no block may run during its review.

**Test.** `a_call_keeps_its_place_through_a_recovery_that_loses_no_record`.

**What it costs.** After a forced recovery no block opens until one verifier has caught up.
