# Forcing running replicas lowered the recovery number

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries on real processes.

**How it showed.** With no archive, the log was forced with `--config` on a host whose clock was an hour fast, and later with `--cluster` from a disk that had missed that. An accepted payment was lost, and `kestrel_getRecovery` fell.

**Cause.** Each group remembers the other's last recovery, but only a survivor that is forced with `--config` asked for that.

**Fix.** The command asks every replica of the other group, and takes a higher number. A replica of release 0.4.0 does not answer it.

**Test.** `running_replicas_that_missed_a_recovery_are_forced_with_a_higher_number`.

**Cost.** The command waits up to 5 s more for each number, if a replica of the other group is silent.
