# Tests on a host that stalls

- **Topic:** Testing
- **Summary:** Tests failed by chance because they judged one look just after a stall, so the harness now repeats what a client would, and excuses a first look only after a stall that it has measured.

## The problem

CI refused three of four submissions, each time for one test of about 2,500. [More slack](ci-needs-slack.md) had made such failures fewer, and had not ended them. A stall of 0.9 s puts every replica out of touch, however many cores are idle.
CI kept no logs either: the panic deleted a cluster's folder before `.ci/isolate` could copy it.

`scripts/starve.py` plays such a host. No run stopped only some of the processes. All counts below are with its defaults, which stop every process for 30% of the time, for up to 3 s at once. That is far harsher than CI, so the rates are not CI's.

## The causes

| Where | Cause | Remedy |
| --- | --- | --- |
| `leaving_version_*`, and 13 other places | They unwrapped a field of one `status`, which lacks it while no leader answers. It failed 3 of 20 runs, and 1 of 5 later. | `status_with` |
| About 100 calls | They were unwrapped after one try, although the node had said to ask again. | The harness's client repeats them. |
| 16 other looks at `status` | The same, found by reading | `status_saying` and `first_look` |
| `clients::bench` | It counts polls, which come every 4 s. A payment that took longer, or a stall, added one to only one of the two wallets. | Such a poll gets the last head again, and is left out. |
| The same | A starved node said `behind`, gave up holding a receipt, or outlasted a wallet's 10 s. | The proxy waits for the node's definite answer, and a repeat after a timeout takes the first call's place. |
| The same | The test of shed bytes assumed that two sends were answered at once. It failed 1 of 14. | The proxy fills the gap only once they have waited. |
| Closing audits | They outlasted the harness's 120 s: see below. | A session for each command |
| `resending::a_stream_of_rejections…` | Over a link of 500 ms, stalls put three of six sends in doubt. | A doubt counts, unless the machine stalled during that send and another takes its place. |
| `limping`, `carrying_over`, `choosing` | Four set-ups assumed that two steps came close together. | They wait for the event. |
| The product | [A stalled command saw every node down](bugs/a-stalled-command-saw-every-node-down.md). Five other bugs of the product failed tests too, and have their own entries. | |

## How to repeat a call

| Option | Outcome |
| --- | --- |
| Wrap each call where it is made | It was written for 15 places. About 85 remained, and each new test would have had to remember it. |
| A client type of the tests' own | It would have copied the signing of sends and withdrawals. |
| Repeat inside `JsonRpc::call`, if its owner says so | Chosen. Commands still try once. So do the floods, the loads, and the tests that expect no answer. |

The first form repeated every failure for 30 s, and waited up to 120 s for a status with the right words. A second reader showed that this passes a product which is wrong at first, such as a status that exits with 0 and then with 1.
So a thread on each core now measures stalls. A test whose point is the first look or the first try repeats it only within 15 s of one, and is otherwise as strict as before. A status that must fail may never pass.
A later reader found thirteen more places that were looser than they had been, and [all are mended](#what-was-too-loose).

## The audits

With 22 clusters on seven cores, 6 tests failed because an audit took over 120 s. The first guess was that the chain had grown meanwhile. But an audit of release 0.4.0's fixture took 3.9 s of CPU at block 232, and 3.8 s at block 302.
It is one busy thread, and the kernel gave it one thread's share beside the cluster's 360. So each command now has a session of its own.

That was not all. With five clusters on three busy cores, a test like those still failed 3 of 7 times, with its chain past block 700. An audit makes two calls to the ledger for each block, so there the growth probably does count; we did not time that.
For a while the harness's 120 s counted from an audit's last line of progress. That was a longer limit, and it is gone again.

## The results

| Tests | Before | After |
| --- | --- | --- |
| `clients::bench` | 3 of 5 passed | See below. |
| `the_folders_of_release_0_4_serve_nothing…` | 5 of 5 | 20 of 20 |
| `leaving_version_*` | 4 of 5 | 10 of 10, in which each of nine tests ran |
| The other cluster tests, once each | Not run | One failed, the `resending` test above. It then passed its one run. Twenty of `benchmarking`, `failing` and `flooding` were not run, and one of `leaving_old_deployments` ran only in the overload above. |
| 58 parts of the suites, once each | Not run | All passed. `upgrade`, `s3`, `alloy` and `outside-evm` were not run. |
| The tests of the crates that run on real time, twice | Not run | All passed, but for the one below. |

`clients::bench` has not passed 20 runs in a row. With only the rule for polls it passed 6 of 9. With definite answers too it passed 15 of 16, and once the shed bytes were mended, 10 of 10, at two runs on four cores.
It still collapses on about one core, where a run takes over 200 s and not 90: 1 of 16 passed. Most passed the 120 s of a command, and the rest had a call or a poll too many. Two holes that those runs showed have been closed since, and that form passed its 2 runs.

## What the script gets wrong

- `a_slowed_thread_takes_longer…` hung in 1 of 2 runs. By reading, its tracer holds back the script's SIGSTOP until after the SIGCONT. A host sends no signals, so we left it.
- Overload is another matter than stalls. With a dozen or more clusters on four cores, a restored chain takes over 120 s to replay. CI runs two on four cores, and gives each part of a suite four.

## What was too loose

A second reader went through every changed test, and found these looser than they had been. The first three had been changed after they failed. Each test of real processes then passed 10 of 10 runs under `starve.py`, on three busy cores.

| Test | What it would have missed | Now |
| --- | --- | --- |
| `resending::a_stream_of_rejections…` | A starved node, on a machine that hiccups every 8 s | A doubt during a stall is replaced by another send, 30 times at most. So as many sends must be accepted as at first. |
| Every command | A far slower audit | Each has 120 s in all, as at first. |
| `choose_a_chain`, in the simulation of leases | A bare folder that becomes a store beside an established one | At most one place may ever become the second store, and no bare folder the first. |
| `clients::bench` | A needless late repeat | A repeat takes a call's place only if the reply, and the stalls around it, took as long as a wallet waits. |
| `askNode`, in the same | A prompt `null` receipt | It needs 2 s of stall. |
| `remounting::an_empty_place_gives_no_lease…` | A product that leaves the established store for the empty place | Only a chain with no second store may take that place. |
| `expiring::wallets_hear_expired…` | A miss that frees no hold | The withdrawal is in flight beside the payment, and with verifiers or provers paused its hold must be seen. A round with none is played again, which no run needed. |
| The builder's simulation of restores | A grant that is too long | It may not pass the lost ledger's end. |
| The harness's client | A handler that panics once, or a ready node that closes its port | If every node refuses or resets the connection, only a stall excuses that. |
| `limping::an_rpc_node_that_is_cut_off…` | Losing Harrowgate while blocks flow | It cuts a running chain. It cuts again only if another follower has a higher head, which no run needed. |
| `status_with` | A status that wrongly lacks its leader for a while | Only a stall excuses the first look. |
| `stalls.rs` | Any of these, after one delay of 100 ms | A stall is 500 ms of delays within one second, and each excuse is printed. |

The reader proposed 2 s of stall for a doubt in `resending`. Of 590 sends, 10 were in doubt, all over the slowest link, and one of those had met only 1.7 s. So we kept the common threshold, and the test is strict by what it must see accepted.
The reader also proposed to restart an audit's limit at every ten blocks. But 78 audits took 0.6 s in the median and 16 s at most, most of them under `starve.py`, so the first limit has room.

The runs of `status_with` failed `leaving_version_1` 4 times in 34, through [a bug of the product](bugs/an-election-after-a-snapshot-left-a-hole.md). With that fixed, it passed 10 of 10.

## What is left

- On a machine that stalls all the time, a first look is excused all the time.
- The harness's client repeats a call that has timed out, or that a node has said to repeat, with no stall.
- The stricter harness serves every cluster test, and only those above ran ten times. The 24 that were written while it was loose ran once.
- `assert_a_resend_never_runs`, in `expiring`, sent under a limit of 3 s and expected `refused_before`. A stall just then made that `expired`, which one of ten starved runs of `after_a_forced_log_more_expiries…` showed. It now lengthens the limit before the resend, so that only the record of the refusal can stop it.
