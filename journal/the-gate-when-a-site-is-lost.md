# The gate when a site is lost

- **Topic:** Wallets and the public ports
- **Summary:** Sends wait out an election in the order of their arrival, a batch takes one trip to the log, and nothing that the gate does while it sheds leaves room unused.

**Problem.** Three sites were 20, 70 and 90 ms apart, with six rpc nodes. When the leaders' site was cut off at 100,000 sends a second, a pause of a few seconds in the log made the gates shed, and with wallets that resend they never stopped: the wait rose by 91 s on 709bc6a5.
A later build (e4cf983e) recovered after 15 s at that rate. At 150,000 it shed to the end of the run, while appends took 0.13 and 0.22 s, three or four of each rpc node's eight cores were idle, and the log carried 70,000 to 130,000 a second.

The least that a pause can cost is its own length, for the first send that meets it. If sends are shed all the same, the backlog takes the pause times the load over the spare capacity to drain. Those are the limits below.

## A model of one node

`crates/admission/tests/lost_site.rs` puts the real gate and line between wallets that resend, a signature checker, a log and execution, in simulated time. The node is offered 25,000 a second, and 37,500 from the loss on. An append takes 45 ms before it and 190 ms after it.
The node can check 1.3 times that load. Each row adds one change to the row above. A cell has the sends that were shed, and when that ended, counted from the loss. "Never" is 40 s or more.

| | Pause of 1.2 s | 1.8 s | 3 s | 5 s |
| --- | --- | --- | --- | --- |
| The limit | 0 | 0 | 0 | Ends at 22 s |
| e4cf983e | 2,302,000; never | 1,868,000; never | 1,561,000; never | 2,309,000; never |
| A batch is one append | 0 | 143,000; 9 s | 399,000; 16 s | 827,000; 24 s |
| Sends wait in order, and longer after a stall | 0 | 0 | 0 | 1,177,000; 36 s |
| The line has 5 s of slack, and answers those that it called at once | 0 | 0 | 0 | 1,132,000; 21 s |

These rows came from the model's first version, in which every batch took one append or two. With nothing shed, the longest wait until acceptance is the pause and 0.3 s.

## The changes

**A batch is one append.** Its first 64 sends used to leave as soon as they were checked, and the rest a whole append later. The first wave now waits for up to 1,024. A larger batch still takes several appends, so each ticket reports how many it waited for, and the gate allows for the mean and one more.

**The distance is measured again under a new leader.** The gate took the quickest append of the last 2.5 to 5 s, which was the lost leader's. With batches of 10,000, a pause of 1.2 s then shed 144,000 sends, and now sheds none. That figure includes the one waiter below.

**Sends wait in order.** A new request used to take room ahead of those that waited, so the oldest waited until the whole backlog had gone, which at 30% to spare is three times the pause. Their extra patience was also read from a shortfall that the first commit repays.
It is now the longest stall that any waiter has met, up to 2 s. A send that had waited 1 s at the gate was also shed at the signature checker, whose limit counted from its arrival. On real machines that showed as `kestrel_admission_busy_total{budget="checks"}`.

**One request may wait while the gate sheds.** The window then holds 100 ms of work. A batch that is larger than that was always cut short, which renewed the shedding. With batches of 10,000 at 9,000 a second, a node with twice that capacity never stopped, and now stops after 10 s.

**The line holds nothing back for a short backlog.** [Its bar](resends-in-line.md) stood still for 250 ms whenever the gate shed, and meanwhile every new send was shed beside an idle gate. The chain's queue sorts sends that are seconds apart, so those within 5 s of the bar now pass.

| Slack | Slow answers for | Shedding ends, after a pause of 5 s | Longest wait |
| --- | --- | --- | --- |
| None | All that were shed | 36 s | 19 s |
| 3 s | All that were shed | 21 s | 21 s |
| 10 s | All that were shed | 18 s | 21 s |
| 10 s | Only those that wait in line | 21 s | 15 s |
| **5 s** | **Only those that wait in line** | 21 s | 11 s |

**Spare room pulls the bar.** Resends move among nodes, and a node remembers only a million hashes. So at a high rate most resends look new, and the bar again leaves the gate idle. With four nodes and 15% to spare, the limit is 38 s. Six loads took 37 to over 60 s, and end by 40 s with the pull.
The first four options below failed.

| Option | Result |
| --- | --- |
| Every send that waits pulls the bar | It drained as fast, but a long backlog of known sends lost its order: one waited 37 s for an older one, where the test allows 10. |
| It pulls from the start | The longest wait after a pause of 5 s rose from 10 to 14 s, to 11 to 16 s. |
| It pulls only while a quarter or half of the window is free | No clear difference. Half was too slow again, at up to 46 s. |
| The bar also moves back when the gate sheds | Waits were about a tenth shorter, and some loads again never drained. |
| **Only sends that look new pull it, from 10 s on** | Chosen. |

**`overloaded` is not the quickest answer.** A generator that prefers the quickest node gave two shedding nodes nearly all of the load, while two others stood half idle. A node now sheds no sooner than it would accept. Applying that to a client with a line raised the longest wait from 11 to 19 s, since old sends then come back less often, so a line keeps its own pace.
A node that fails `/ready` answers `in doubt`, after 1 s. Neither rule has been measured by itself under load.

**A doubtful send.** A send whose nonce the pending block has spent cannot run in its place, so it no longer holds back its batch, just as one whose nonce a sealed block has spent. The node waits 100 ms for the pending block where the tip does not clear a send, since the slow path takes seconds.
We did not let other sends pass an undecided one. Any call may depend on it, and [the batch's order](a-batch-is-judged-in-order.md) is a promise.

## What we expected, and did not need

We expected the gate's capacity of 30,720 to be next, since it fills in under a second at these rates. It does not matter: what does not fit waits at the gate, unchecked and in order. A larger one would only let signatures be checked during the pause.
By arithmetic, a pause of 1.2 s takes about 50 of the 132 calls to the log that may be in flight, and a turn of the appender has under 2,000 of a call's 4,096 sends.

## On 28 machines

Each row is one run, with the leaders' site cut off for a minute. The later build had the first five changes, the rule for doubtful sends, and connections between replicas that are kept warm, so the gain is not the gate's alone.

| Sends a second | Wallets | e4cf983e | Later |
| --- | --- | --- | --- |
| 100,000 | Patient, and they resend | +8.7 s, and 433,000 shed | +1.24 s, and none shed |
| 100,000 | Impatient | 36% turned away | +1.95 s, and none shed |
| 150,000 | Patient, and they resend | +90 s, and it never recovered | Another fault kept the log away for 9 s. The backlog drained at 210,000 to 227,000 a second, and all was normal 35 s later. |

In the first of those runs, the site's return shed 81,000, because its rpc nodes [were ready too soon](bugs/an-rpc-node-was-ready-while-far-behind.md).

With every change, at 150,000 a second, the surviving nodes shed nothing, and neither did the return. [The nodes that were cut off](bugs/old-news-ended-a-nodes-isolation.md) did.

## What it costs

**A true overload.** Six cores of a busy machine were offered 90,000 a second for 20 s, between loads of 8,000. The builds before and after alternated, twice each. The other work on the machine swamped the rates, which were 14,000 and 44,000 before and 30,000 and 37,000 after.
The slowest acceptance took 1.3 and 1.6 s before, and 2.1 and 2.2 s after, probably since a node that a flood starves looks stalled for 0.2 to 0.4 s. Both builds shed nothing from 5 s after the overload on.

**A long outage.** 1,000 wallets paid 2,500 a second through one core, and the log was away for 40 s. Meanwhile the node shed 65,000 resends a second with 0.35 of its core, where it had shed 18,000 with 0.19, since fewer answers are slow. The backlog still drained in about 20 s.
That drain refuses 12,000 to 17,000 payments, before and after. With no bad legs in the load it refused none, so those stood behind a refused nonce of their own wallet's, and the line is not their cause.

## What is left

- A pause of over about 3 s still sheds, and the unluckiest resend then waits two to three times the pause. With several nodes it can wait as long as the backlog takes to drain, since no node knows the true order. Past 30 s, later nonces are refused.
- A node that takes longer than its patience to check one batch can keep shedding such batches. The model shows that with batches of 10,000 at 9,000 a second and 30% to spare.
- The limits of 200,000 and 400,000 transactions for late builders and verifiers are less than two blocks at 150,000 a second. So a block that is confirmed 2 s late closes the gate there. No run has shown that.
