# Virtual time for tests with real threads

- **Topic:** Testing
- **Summary:** The nodes' tests run on a clock that leaves out waits for a busy machine.

## The problem

In three of the last four runs of CI before release 0.3.0, a test failed by chance. Two that are known by name were
the ledger's, at a load average of over 110: a leader changed under a call, and an edit was in doubt. No test asserts
speed, but the product does. It holds an election after 250 ms of silence, and answers "cannot tell" after a few seconds.
One test of the rpc node had been given three attempts for the same reason.

## Options

| Option | Why not |
| --- | --- |
| Longer timeouts under test | The tests would no longer run the product's constants, and any constant can be outlasted. |
| Let each test repeat a doubtful call | It hides the doubts that are bugs, and does not help a test that counts log entries or names a leader. |
| tokio's paused clock, turmoil or madsim | They advance when one runtime is idle. A node has several runtimes, a Raft thread, rayon and the store's own threads, so the clock would jump while those still worked. Putting all that behind a simulator is a rewrite of the nodes. Not tried. |
| A canary thread that stops the clock when it wakes late | The scheduler favours a thread that sleeps, so the canary is on time while busy threads starve. Not tried. |
| A clock that advances with the work that the threads get done | Chosen. |

## How it works

The test binary defines `clock_gettime`, the sleeps and `syscall` itself, as the fault injector already does for `fsync`.
Every 10 ms a thread counts the threads that run, wait for a core or wait for the disk, and reads the CPU time that they
used. If none is busy, the clock may run at the real rate. Otherwise it may advance by twice the CPU time of an average busy
thread. The Raft tests start copies of their own binary, which share the clock through an inherited memory file.

Replacing the clock alone is not enough. The standard library turns a timeout into an absolute time for `futex`, which on a
lagging clock is already past, so every timed wait would spin. Files keep real times too, and the fault injector dated a
simulated boot by a file, so it now sets that time itself.

An injected hang is a sleep, and a paused process is not busy, so both take their full time.

## What was measured

On a 32-core machine that was busy with builds, with each run kept to one core:

| Tests and load | Real time | Virtual time |
| --- | --- | --- |
| The ledger's test of a large extension, beside 100 spinning processes, five runs | All pass. The test sees 48 to 54 s. | All pass. The test sees 1.9 to 2.0 s, and takes 64 to 66 s. |
| Both ledger tests that had failed, at the lowest priority, with the core taken for 6 s of every 7, five runs each | All pass | All pass |
| 19 tests of the rpc node at once, beside 40 spinning processes, one run | All pass, in 44 s | All pass. They see 15 s, and take 327 s. |

So the clock does what it should: a test that is starved a hundredfold sees two seconds pass, and not fifty. But **none of these loads
brought the old failures back on real time**, which I had expected them to. That virtual time ends those failures is therefore argued, and not shown.
The old runs also had up to 32 groups syncing to one disk, which these lacked, and which [the pool](one-pool-of-tests.md) has ended as well.

The last row shows the cost. With many busy threads on few cores the clock crawls, and the thread that watches them is starved too.

In the runs of the whole pool so far, at load averages of up to 630, no test on virtual time has failed by chance. Several on real time have.
One on virtual time [has failed](one-pool-of-tests.md#failures-by-chance-that-load-brought-out) under `cargo test` on two busy cores.

## Limits

- Clusters of `kestrel` processes stay on real time. Preloading the same code into them is possible, but the watcher would have to read
  some hundreds of threads' states at each tick.
- An average can hide one starved thread among others that run.
- A thread that waits for the disk for ever stops the clock, and with it the test's own timeout. CI's limit for each test is on real time.

## A failure that virtual time did not end

`a_wiped_node_puts_back_the_index_and_blocks_that_its_archive_has_lost_since` failed once on two busy cores, and later once in the pool. With 48 copies on 18 cores it failed 31 times.
A wiped node drops a checkpoint that lies past its catalog. The test stopped it before it had written another, and then hid the start of the log, so it had nothing left to start from.
The test now has it write a checkpoint first, and passed 24 times of 24 under a like load. Running many copies at once found in two minutes what single reruns had not.
