# Bursts of reads of old history failed

- **Topic:** The archive and history

**Found by** the long run, which it ended as failed.

**How it showed.** A read of an old receipt was answered -32002, because too many waited for an archive that was working.

**Cause.** A read had 5 s to get a turn on the archive, whether the line was moving or not.

**Fix.** The 5 s start again whenever a read of the archive succeeds, up to 60 s in all. A line behind an archive that gives nothing fails as soon as before. Ledger replicas use the same rule. The long run was not repeated.

**Tests.** `a_burst_waits_for_work_that_succeeds_and_not_for_work_that_fails` in `crates/admission/src/budget/tests.rs`.

**Cost.** In a burst, an answer can take a minute where it was an error after 5 s.
