# The documents disagreed in twenty places

- **Topic:** The operator's tools and the manual

**Found by** a model that listed every promise in the manual, and compared the pages.

**Cause.** Each page was written with its own part, and a summary often left out an exception that another page stated.

**Fix.** The system keeps the stronger promise, unless no system could.

| The stronger statement | The other | Now |
| --- | --- | --- |
| Only a restore or a forced recovery undoes a block, and both show. | A group on old disks goes on by itself. | The code changed: [a witness closes the ledger](old-disks-with-a-witness.md), and clients see a recovery. |
| No safety promise depends on a clock. | Update numbers came from a wall clock. | The code changed: [they are raised past every earlier one](recovery-numbers-came-from-the-operators-clock.md). |
| Followers start from an archived state. | After a restore they began at block 0. | [The code changed](a-restore-ignored-the-archived-state.md). |
| `pending` counts everything accepted. | It left out deferred and queued transactions. | [The code changed](pending-reads-and-deferred-transactions.md) for deferred ones, [other senders' too](another-senders-deferred-payment.md). A queued one cannot run before its gap is filled, and counting it would hide the gap. |
| A price floor comes past 65,536 refusals. | In a flood it comes past 8. | [A known issue](free-refusals-crowd-out-new-wallets.md). The changelog now gives both numbers. |
| A plain transfer at the next nonce is always taken. | It can lack funds, or be under a price floor. | [The quota no longer stops it](the-quota-and-the-gap.md). No chain takes a transfer that cannot be paid for, and the floor is the known issue above. |
| A final block is never reverted. | A restore or a forced recovery undoes some. | It holds under every tolerated fault. Once the disks that held a block are gone, no system can keep it. The README's limits say so. |
| The chain resumes after a power cut. | After 15 minutes it waits for an operator. | No machine can tell a long outage from a leap of every clock, and an expiry cannot be undone. The list of faults says so. |
| Only a damaged disk stops a node. | So does a full one, or a failed sync. | A replica that cannot sync can acknowledge nothing. The promise names all three. |
| A bad leg costs only its sender's transactions. | A freeze, a lapse, a forged record or a false entry costs blocks. | Nobody else's transaction is refused. A proved block cannot lose a leg without a new proof, so those four cost time. P6 now lists the fourth. |
| Harrowgate keeps a few bytes for each ID. | It keeps 30 to 52, and every header. | The pages give the measured size. |
| Order is arrival order. | Heavy transactions are overtaken. | Otherwise one heavy sender would delay all payments, against P11. The API names the exception. |

The other eight were mistakes of wording.

| Page | What was wrong |
| --- | --- |
| Kestrel's API | It let the client pick the nonce for a second attempt, which can pay twice. It now says to pass `nonce`. |
| Kestrel's API | Its list of answers to a resend left out `refused`. |
| Operations | It said that an rpc node mends damage only at a start. It does so while it runs. |
| Operations | It said that a devnet's nodes never outlive it, which is true of those that it started. |
| Deployment | It said that each wallet needs coin to claim a deposit. With `claimFor` only the sponsor does. |
| Latency | It said that a read waits for a Raft entry, as it did when the figures were taken. |
| Faults | Random faults leave out `capped_link`. |
| Performance | A run checks P1 to P8, not every promise, and one run failed its last check. |

"Many funded wallets flooding together" stood among the faults that are not tolerated, although it breaks P11 with ten wallets that pay nothing. It is now a known issue.

**Test.** None for the wording. Each linked entry names its own.
