# The tail of an accept and of an edit

- **Topic:** Replication
- **Summary:** The tail of an answer came from threads waking together, not from the disk.

**Problem.** At the reference load the p99 until a transaction is accepted, or an edit answered, was 20 to 23 ms against a target
of 25, although the mean was 7 ms.

**The wrong guess was the disk.** With all data in memory, the tail was the same. Sorted by their place in the 2 s block interval, the slowest 2% of edits
bunched at a few points, chiefly at the cut and a second later, when the 3 s proofs ended. Those are the moments at which 40 participants' verifiers all wake.
An answer passes through about a dozen threads, and at each one it could wait out a busy thread's time slice.

The runs had 40 confirmers, 40,000 wallets and allocations, and 20 s of load. Each was made once, in turn, at raised priority on a busy 32-core VM, with the data in memory.

| | Accepted, p50 and p99 | Edit answered, p50 and p99 |
| --- | --- | --- |
| Before | 6.7, 20.4 ms | 8.1, 24.5 ms |
| Slices of 0.3 ms for log, ledger and rpc nodes | 6.3, 13.9 ms | 7.8, 17.3 ms |
| Eight batches of writes in flight from a replica, in place of two | 6.2, 17.8 ms | 6.8, 17.7 ms |

The last change cannot touch accepts, so that row shows the noise: about 3 ms. Both changes were kept. In an rpc node only the threads that serve sockets
ask for short slices, where the experiment set them for every thread.

**The two together are not yet measured on a quiet machine.** Four alternated runs on disk, beside a 30-minute soak and a 100,000 tx/s log on the same disk, gave
a p99 for accepts of 27 and 4,807 ms on 0.1.0, and 77 and 75 ms with the changes. They say nothing either way.

| Not chosen | Why (argued) |
| --- | --- |
| A lower priority for verifiers | It was tried for their hashing, and commits then waited for them on a full machine. |
| A higher priority for replicas | It needs a privilege, and takes CPU from the rest. A short slice does neither. |
| Sending promptly to only two of four followers | It saves CPU, but the spare followers are what hides a slow one. |

## The real cause

On a quiet machine the two changes above came out worse than before: 27 to 30 ms for accepts and 34 to 38 for edits. I listed four suspects, three of them in
Raft and the scheduler, and all three were wrong. One run with `--history` settled it. Of 3,284 accepts over 18 ms, 1,561 were sent in the first 200 ms after
a cut, and 997 in the 200 ms from 1.1 s.

A proposal ended every verifier's batch of signatures, and the next batch ended exactly 1 s later. So 80 verifiers each took about 20 ms of a core at the same
two moments, which is the whole machine for 50 ms. They had been given turns for executing, but not for this. Their low priority had hidden it until that was removed.

| Option | Outcome |
| --- | --- |
| A low priority for signatures alone | Argued: on a full machine commits would wait for them again. |
| End the batch at the verifier's turn to execute | Argued: it ties the follower's decoding to one role's loop. |
| **Let no proposal end a batch, and draw each one's length afresh** | Kept. It removes code. A verifier may hear of a block up to 1.5 s later, out of 15. |

| One 30 s run each, on a quiet machine | Accepted, p50 and p99 | Edit answered, p50 and p99 |
| --- | --- | --- |
| Before | 6.5, 45.4 ms | 7.4, 46.2 ms |
| After | 6.2, 15.9 ms | 7.2, 14.4 ms |

The first section had already seen the bunching. I treated the threads that waited, and did not ask why the others all woke together.
