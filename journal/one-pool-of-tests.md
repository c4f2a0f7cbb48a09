# One pool of tests

- **Topic:** Testing
- **Summary:** CI runs every test and suite as one pool, each in its own namespaces.

## The problem

CI took 1,612 s for release 0.3.0, and every change waited for it. Little of that was work. Cargo ran 40 test binaries in turn,
the cluster tests' harness allowed four clusters at once for about 180 tests, and eight suites ran in turn beside them.
A small cluster uses about 0.7 of a core, and spends most of its test waiting for blocks.

## What was tried

Unless a row says otherwise, other work kept the machine's 32 cores busy, so the times are upper bounds.

| Step | Result |
| --- | --- |
| nextest with 24 tests at once, and nothing else | The load average reached 570. Each node starts threads for every core that it can see. |
| Four cores and a network namespace for each test | Release 0.3.0's 1,363 Rust tests took about 330 s, on 16 cores. |
| A process table, a session and a temporary folder in memory too | 1,391 tests took 360 s at 20 at once, and all passed. |
| The suites as parts of the same pool, longest first | 1,439 tests took 414 s, all of which was one part of the independent check. |
| The same, with nothing else running | 1,601 tests took 369 s. |
| Beside 16 spinning processes and two other clusters | Four parts of the suites had not ended after 490 s, and met the pool's limit on a hang. All other tests passed. |
| Beside 16 spinning processes, with six times the scheduler's weight for the suites | 1,601 tests took 516 s, and all passed. |

Each test gets a session of its own because the kernel shares a core fairly between sessions. Without one, a test with 300 threads
starves a neighbour with three. But an equal share starves the suites, which play a fixed rate at a larger cluster: the payout drive takes 41 s, and did not end in 490 s.
So their sessions weigh more. The limit on a hang went from 8 to 16 minutes in the same change, since the longest part takes six on an idle machine.
The process table ends whatever a failed test leaves running. The network namespace ends the races for ports,
such as that of a devnet which lets go of its ports before it resumes.

The temporary folder is in memory because the fault injector simulates power cuts anyway. The disk crate's tests stay on a real disk.
The price is that no cluster test in CI meets a real disk's delays. `cargo test --workspace` still does.

One cluster test looped over three waits and took 170 to 220 s, so it became three tests. The independent check's longest part was not split,
since its doctored records need every scenario in one run. That part is now the whole length of the pool.

## Mistakes

- With `--tests`, cargo ignores a `--test` that names a target with `test = false`. The first run of the pool passed without having run any suite.
- Listing a suite's parts built the binary with `cargo build --package`. That selects other features than the tests do, so it compiled the whole
  workspace again and held cargo's lock for seven minutes, and the S3 suite timed out waiting for it. The suites now build as the tests do.

## Failures by chance that load brought out

| Test | Cause | Fix |
| --- | --- | --- |
| Two tests of a forced log saw blocks commit over lost records. | I took it for a fault in protocol version 4. The fault injector lifted a cut before it put the replacement in force, and held confirmations slipped through. | The injector adds before it removes. |
| A paused node outlived its devnet. | Its SIGSTOP was still pending when the parent died. | The test waits until it has stopped. |
| The bench's report said nothing of its flood. | The flood built a signing table within the run's two seconds. The test also showed that one slow append made the next rejection take 2 s. | Both are fixed, and a flood lasts until a send has been answered. |
| A chain went on after a reboot with no confirmation of the time. | A real bug: a group that was killed before its first checkpoint took itself for new. | It reads its last time from its Raft log too. |
| The independent check missed a doctored record. | The doctored nonce was a lawful answer. | It picks one that is false. |
| A send of the harness was rejected as `refused`. | After one doubt it sent every batch again. | It repeats only the calls in doubt. |
| A lead builder on a slow link was not replaced, once, at a load average of 600. | Not established. A standby compares the lead with its own round trips, which the load made long too. | None |
| `nothing_is_dropped_until_most_replicas_share_the_archive` failed once on release 0.3.0's code. | Not established. | None; the code that it tests has since changed. |
| Under `cargo test` on two busy cores, a node in `a_wiped_node_puts_back_the_index_and_blocks_that_its_archive_has_lost_since` never became ready, in the one such run. | Not established. I guessed that the damage was mended before the test saw it, which the backtrace ruled out. The node may have needed the log's start, which the test hides. | None |

## The build

A build of the workspace's own crates and tests takes 50 to 65 CPU-minutes on a busy machine, which is more than the tests use. Compiling the bench's crate took 133 s of CPU
at the profile's `opt-level = 1`, 97 s with `lto = "off"`, and 23 s at level 0. Level 0 for the large crates that do little computing is a good local setting
while editing. It is not the default, since the nodes are then slower and CI's time goes to running them.
