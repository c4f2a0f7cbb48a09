# Fencing abandoned appends without a clock

- **Topic:** Wallets and the public ports
- **Summary:** A rejection commits a mark and then a barrier, which voids abandoned appends.
- **Overturned by:** Its pause and spacing: [rejections-in-one-commit](rejections-in-one-commit.md)

**Problem.** A rejection tells a wallet that its transaction is not accepted, so the wallet may sign the payment again at another nonce. But an earlier copy that was in doubt may still be on its way to the log.
Release 0.3.0 gave each append a deadline on the log's clock, and answered `in doubt` only after that deadline had passed on the rpc node's own clock. If the log's clock ran over 1% slow, the copy could land after the rejection.
A test that stops the log's clock showed this every time.

| Option | Result |
| --- | --- |
| A fence for each rejected transaction, raised at once | [Built earlier](bugs/three-limits-of-a-wallets-answers.md). A client that kept resending to a full node voided every append of a node 30 ms away: up to 197 of 200 sends were in doubt. |
| A barrier that voids appends above some age on the log's clock | An exhaustive model of one append and one rejection broke it in three steps. With retries it broke even on a perfect clock, since a retry is younger than its send. |
| Have each rejection wait out 5 s of the log's time | Not built. It is safe, but every rejection would take 5 s. |
| Let a rejection speak only for its own request | Not built. Programs that follow the manual could then pay twice. |
| A mark and then a barrier, with no pause | Safe, but it starves distant nodes, as the second table shows. |
| **A mark, a pause, and a barrier** | Chosen. The same model holds in all of its 1,150 states, with retries and a clock that runs freely. |

[The manual](../docs/replication.md#the-fence) describes it. The argument is short. An attempt carries only a mark that its node heard of before it answered the send. A resend comes after that answer, and its rejection commits a newer mark.
So the barrier at that mark voids every attempt that has not been applied, and the node searches those that have. The fence is replicated state, so this holds through any election.

**The attack again.** `a_stream_of_rejections_does_not_starve_a_distant_node` runs real processes. Sixteen connections keep resending some transactions to a full node, while each is sent once to a distant node.
These are single runs of debug builds on three cores of a heavily loaded machine. The build with no pause was the less optimised of the two.

| Delay each way | In doubt with no pause | In doubt with the pause |
| --- | --- | --- |
| 30 ms | 0 of 40 | 0 of 40 |
| 150 ms | 6 of 12 | 0 of 12 |
| 500 ms | Not reached | 0 of 6 |

The original attack, at 30 ms, fails even with no pause, because rounds start at most every 200 ms. A test of that distance alone would have passed a fence that still starves nodes.

**Why the pause follows the nodes.** A fixed pause must either be seconds long for everybody, or starve whoever is farther than it allows for. So each append reports its node's last round trip, and the leader waits twice the longest.
A node that exaggerates can add at most 3 s to others' rejections.

**A wrong first version** believed every report. One append that was held up for 0.7 s then slowed the next rejections, though nobody was starving. Now only an append that is void lengthens the pause, and a slow call that was taken at most doubles a node's report.
We also tried waiting for a second void before a node reports in full. That put 1 of 6 sends in doubt at 500 ms, where the present rule puts none.

These are medians in milliseconds, from one run each with three log replicas, on three cores of a loaded machine. The last column is a less optimised build, which shows in its first two rows.

| | Release 0.3.0 | Believing every report | Now |
| --- | --- | --- | --- |
| Accepted, when calm | 7 | 11 | 21 |
| Accepted, beside 12 rejections a second | 11 | 12 | 25 |
| Rejected, when calm | 11 | 40 | 60 |
| Rejected, at 12 a second | 69 | 150 | 173 |
| The first rejection after that slow append | 15 | 2,145 | 59 |

**Details that the model lacks.**

- A forced recovery can lose marks, and a count could then be given twice. So a mark also has the recovery's number.
- One append carries many wallets' sends, whose deadlines differ. A retry reads the mark first, and then leaves out the sends that have been answered.
- Raft entries of earlier releases still carry deadlines, and must replay as they did. Their variant stays, and the new commands follow it.

**Cost.** A rejection takes two commits and at least 20 ms, where it took one commit. A node that has been idle since the last barrier has its next append voided, and pays one more round trip.
Putting the mark in the log's feed would save that trip, and is not built. Throughput under overload was not measured.
