# The bench passed runs in which it had missed a breach

- **Topic:** The operator's tools and the manual

**Found by** a model that planted breaches with a proxy in front of Harrowgate, and killed nodes from outside. The bench said `PASSED` in both runs of each of four forms.

| What it missed | Cause | Fix |
| --- | --- | --- |
| 46 edits that ended up to 4.8 s past `closesBy`, in a stall with no other edits | The checker allowed for outages by taking the first statement line after the deadline as the time when Harrowgate ran again. In a quiet ledger that line is the late end itself. | From protocol version 5 an end is dated at `closesBy` at the latest, so the checker requires just that. An edit that still waits past it fails too. |
| 17 and 23 late edits, while the generator was behind with the statements | An edit was matched to the first wait whose end was *seen* after it was sent, which was then an earlier wait. | Each wait has a deadline of its own. An edit's wait comes after all those that the bank had been told of before it sent the edit. |
| A head three blocks behind what was called final, when each read took 2.1 s | Reads timed out after 2 s, with no note. The rule then compared with a read that was made after the load. | Each replica has a reader of its own, with 10 s. A block counts as skipped if the chain went on for 8 s with no read. |
| A builder and a log replica that died | Processes were looked at only if the workload had faults. | After every run, each node must answer on its ops port, be ready and have no alarm. |

An outcome that came after `drain_s` also counted as in time, against the manual. It now fails the run as `LATE`.

For the whole kind, every rule counts the cases that it covered and skipped, and one skipped case rules out `PASSED`.

## What failed

- **Matching by sorted deadlines.** At least `n` waits must have ended by an allocation's `n`th deadline. That is sound, and passed our unit test, but the planted run still passed with 28 late edits. The first wait's true deadline sorted after the false ones, so each of those was matched to the wait before its own.
- **Matching by time** was not built. It would need a margin for the two clocks, and that is longer than most waits.
- **Counting the time with no read by the clock** would fail every run in which the ledger is down, or the host stalls. So only time in which blocks kept coming counts, and each gap for 1 s at most. With a limit of 5 s, one of six clusters on three busy cores had two blocks skipped, behind a starved proxy.

**Tests.** Those of `crates/verdict/src/check/evidence_tests.rs`, and `a_run_fails_if_a_node_that_it_could_do_without_is_dead`. They replace a test that required an edit 100 ms late to pass.

**Cost.** A run on a cluster with a stopped node, or whose ops ports the generator cannot reach, now exits with 1. Each ledger replica gets ten reads of the head a second from each generator, where all together got ten.
Two edits that are in flight at once, and begin two different waits, are both compared with the earlier one.
