# A process restart just after a truncation halted the group

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** A deposed leader returned, cut its log back, and was killed before it had written the new entries. With another replica of three dead, the group
served nobody, and called that disk unproven although nothing had rebooted.

**Cause.** The mark never fell, so a truncated disk did not cover it.

**Fix.** The mark falls to the last kept entry before the truncation reaches the disk. The entries that go were never committed, and the mark keeps the later ballot.

There is one exception, found by reading openraft. When a copy of the tables conflicts with the log, it truncates back to its own commit index, and so drops entries that may be committed. A crash before
the copy is in place must not vouch. So the mark does not fall while a copy is pending.

**The model** now lowers the mark with the replica's own function. Its searches in CI find no loss, and it loses an entry without the exception (`MarkCutBackForCopy`).

**Test.** `store::log::tests::a_restart_just_after_a_truncation_still_vouches`.

**Cost.** A truncation first waits for the appends that are queued before it. A crash between a copy's truncation and its installation still counts as a reboot.
