# Refused bytes with an acceptBefore ran after a quick restore

- **Topic:** Restores and recoveries

**Found by** a model of the rules for recoveries.

**How it showed.** A withdrawal was refused while the archive was away. Every disk was lost, and a backup was restored with `--old-hosts-off` within the minute for which the bytes were signed. Sent again, they were made.

**Cause.** With no record of the refusal, nothing told them from new bytes.

**Fix.** [The wait](../a-recovery-refuses-what-it-cannot-prove.md#the-wait), where its cost is too.

**Test.** `bytes_with_the_usual_accept_before_never_run_although_no_record_of_their_refusal_is_left`.
