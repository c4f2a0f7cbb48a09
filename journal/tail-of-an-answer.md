# The tail of an accept and of an edit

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
