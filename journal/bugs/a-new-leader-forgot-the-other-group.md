# A new leader forgot that the other group had run

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested restores from outside.

**How it showed.** The ledger's hosts lost the archive for 30 s, and then their disks. The log elected another leader and sealed a segment. A restore then went from block 72 back to block 7, and exited with 0.

**Cause.** Each leader stores with its pieces when it last heard the other group. That time was only in its memory, so a new leader stored "not heard", and a restore took that as proof that the other group had not run.
The ledger's record of the log had the same fault.

**Fix.** A new leader takes over the time in its history's newest piece, if that piece is at most 10 s older than its election. After a longer gap nobody was listening, so it stores that it does not know.
A restore then assumes that the other group ran for as long as this one, and asks for `--accept-loss`.

Always taking over the archived time was rejected. If the archive was away while both groups ran, that time is too early, and would hide the loss again.

**Tests.** Three in `losing_every_disk::choosing::witnesses`, and `a_word_outlives_an_election_but_no_time_in_which_nobody_listened`.

**Cost.** A restore now asks for consent in one case that may lose nothing: both groups stopped, and only one of them ran again later. Each election adds a few calls to the archive.

**Left.** A group that reaches neither the archive nor the other group leaves no trace in the archive. Only [a follower](an-old-copy-restored-silently.md) or `--not-before` can show that it ran.
