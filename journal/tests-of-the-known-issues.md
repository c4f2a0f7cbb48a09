# Tests of the known issues

- **Topic:** Testing
- **Summary:** Run the scripts of the known bugs again, and give each bug that stays open a test that is expected to fail, and that can never fail CI.

## The problem

Testers had left a script for most open bugs, but only two bugs had a test in the repository, and several were written up as limits. The scripts were made on an
early build of 0.6.0 (709bc6a5), and much work had landed since. So nobody knew which bugs were still there.

## What the scripts showed

Each script ran once on a release build of 6f6cb6fa, before any of the fixes that followed it. The machine was heavily loaded. This table leaves out the worst bugs, which have their own entries.

| The bug | Result |
| --- | --- |
| Copied folders serve beside the chain. | Showed. One withdrawal settled on both. |
| A replaced token revokes an allocation after a restore. | Showed |
| `reopen`'s flags consent to a gap that nobody has seen. | Showed. A refused withdrawal was made. |
| A review reads the place that the archive has left. | Showed |
| The review of an old backup sends the operator in a circle. | Showed |
| `recover --force` forces a healthy group. | Showed |
| A replica with no lease leads, or a call to the archive hangs. | Showed. The chain served nobody for 45 s and 26 s. |
| A rolled-back deployment stops the archiving of the state. | Showed |
| viem calls a lost payment a success. | Showed |
| Watchers miss events. | viem at `/wallet` heard 0 of 5 after a restore, ethers 0 of 20 behind HAProxy, and 28 of 100 filters skipped after a WebSocket's close. |
| A payer's slow clock spends its IDs, and `settle` gives no verdict from a shedding or frozen node. | Showed |
| The ethers provider leaks. | Showed, at 62 bytes a call |
| `bank transfer 5.000` moves five. | Showed |
| A payment outlives an expired one before it, and a front takes `expired` back. | Showed |
| `blocks_lost` names a block that commits, and `finalBy` moves. | Showed |
| Payments expire needlessly. | 13 of 133 in a short stall, 4 of 48 after a freeze, 9 of 39 after an amendment, 19 of 66 after the provers' return, and all 177 after a boot with a slow clock |
| Simulations at an old block lock others out. | Showed. 23 of 23 calls failed. |
| A stall with deadlines outgrows `backlog_mib`. | Showed, at 1,425 MiB under a limit of 400 |
| Idle connections keep their buffers. | Showed, at 762 KiB each |
| A drain waits in vain. | 41 s for a successor, and 60 s for a sleeping wallet |
| A restarted rpc node is ready while it is behind. | Showed, up to 10 s behind |
| `status` passes just after a stall. | Showed in 4 of 5 rounds |
| `status` passes while lost old IDs are uploaded again. | Showed |
| The bench passes a planted breach. | Showed in all four forms |
| The bench reports a breach that is none. | Showed in all four scripts |
| `--settle-within` stops at an hour. | Showed |
| A `Payer` pays after `expired`, ignores its time limit, is stuck after a rise of the price, or throws in an overload. | Did not show |
| A viem watcher that begins in an outage misses events. | Did not show with viem 2.58.14, and never had. With 2.58.24, on a later test build, 0 of 10 watchers heard their event. |
| Fees go to a replaced account, or a withdrawal's ID is `expired` and then settles. | Did not show |
| Refused requests end an HTTP/2 connection. | Did not show |
| A node's pause fails uploads. | Did not show, but it had shown in only one run of five. |

## The options

| Option | Why not |
| --- | --- |
| `#[should_panic]` in the cluster tests | It fails whenever the bug does not show. Several of these bugs depend on timing, so a stalled host would fail CI. It suits the deterministic ones that already have it. |
| Commit the scripts as they are | They came with twelve harnesses, on fixed ports, and a script that breaks looks much like one that shows its bug. |
| node:test's `todo` alone | A client that throws after its test has ended still fails the file, and a failed set-up looks like the bug. |

So `tests/known-issues` uses `todo`, with a time limit, and only a file that cannot be loaded fails. Each test ends as `SHOWED` if an assertion failed, `SET-UP FAILED` on any other error, or `DID NOT SHOW`.
We checked that with tests that hang, throw late, throw in a hook and cannot start their cluster. That found a hole: under `--test`, a late error fails the run whatever the file's exit code. So each file runs without that flag.

The price is that CI does not notice when a bug is fixed, or when a test rots. Somebody has to read the verdicts.

## What went wrong while shrinking the scripts

Most bugs show on one replica of each group, with a test build. Three did not show at first:

- viem did not take another payment's receipt, since our examples' chain sets `supportsTransactionReplacementDetection: false`. That is now the advice in the known issues.
- Payments did not expire after the provers' return when only one payment had missed. It took a steady load, and two misses. That bug has since been fixed.
- A generator reported no false breach at 50 payments a second with proofs of 0.3 s. It does at 200 a second with proofs of 1 s.

## Under a stalling host

Each part ran up to three times while its processes were stopped at random for 30% of the time, and none failed. Of 118 runs of a test, 109 showed the bug, 7 did not, and 2 failed their set-up.
The longest part took 216 s. Several bugs were fixed while the suite was being written, and each such test then said `DID NOT SHOW`, or could no longer set itself up.
