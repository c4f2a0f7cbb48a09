# A sweep of outages

- **Topic:** Testing
- **Summary:** Each outage is played against nodes that have only 1.5 times the CPU that they need, since an idle node recovers from anything.
- **Overturned by:** [a-backlog-at-the-wallets](a-backlog-at-the-wallets.md), for the causes of the misses

**Problem.** Several bugs had one shape: failing cost more than succeeding, so the failures fed themselves. No fault test saw them, since those run with nearly idle nodes.

## The design

`scripts/sweep_outages.py` gives each cell a devnet with one node of each role. It measures a role's CPU for 10 s, and then stops that process whenever it has had 1.5 times as much. The bench plays the load and the outage, and checks the promises.

| Option for the quota | Verdict |
| --- | --- |
| The bench's `slow_cpu` | It is a share of the clock and not of the CPU, and must be known before the run. |
| A control group | It needs root, and a hierarchy that the test may write to. |
| **Signals, by the process's CPU clock** | Chosen. It follows a node through its restart, and needs no privilege. |

At these rates most of a role's need is the fixed cost of waking up, which shrinks in a backlog. So 1.5 times is generous for the replicas and the rpc node, and tight for the verifier, whose work is by the transaction.
**Some cells cannot hold by arithmetic.** With no deadlines, payments keep their order, so a node that can do 1.5 times the load needs 180 s for a backlog of 90 s. Those show all payments made, late, and a backlog that shrinks.

## The first table, and why it says little

All five roles were held at once, in a release build of e4cf983e. Nine cells ran at a time on six cores, which we took to be enough, and which were 84 to 99% busy. 22 of 48 held.
A plain figure is how soon payments were back to normal. A bold one is a miss, with the share that was paid and the p99 wait from 60 s after the outage. The usual p99 is about 7.5 s.

| Away | For | Stock wallets | With deadlines | Busy senders | With deadlines |
| --- | --- | --- | --- | --- | --- |
| Provers | 20 s | 0 s | 20 s | 0 s | **1%, 50 s** |
| | 90 s | 50 s | **86%, 36 s** | 10 s | **0%** |
| Builder | 20 s | 20 s | 20 s | 10 s | **2%, 42 s** |
| | 90 s | **52%, 30 s** | 30 s | **100%, 36 s** | **0%** |
| Verifier | 20 s | 30 s | 30 s | 20 s | **0%** |
| | 90 s | **100%, 11 s** | 30 s | **79%, 46 s** | **0%** |
| Rpc node | 20 s | **87%, 12 s** | 60 s | **100%, 15 s** | **0%** |
| | 90 s | 10 s | 10 s | **0%** | **0%** |
| Ledger | 20 s | **13%, 40 s** | 50 s | 10 s | **4%, 43 s** |
| | 90 s | **98%, 17 s** | **32%, 37 s** | **63%, 35 s** | **0%** |
| Log | 20 s | 0 s | 60 s | **2%, 45 s** | **3%, 45 s** |
| | 90 s | 10 s | 10 s | **4%, 46 s** | **0%** |

**The machine's faults are mixed into this.** A cell takes 0.7 cores when it is calm, but wallets that resend take a core in the generator and another in the rpc node. On those full cores the first row's last cell paid nothing even with no quota.
With two cores of its own, and a later build, the same cell was back to normal in 10 s with no quota, and with the rpc node held. With the verifier held it still paid nothing, which is a fault of the product.
So a cell now gets two cores, and the table says how busy they were.

## The whole sweep

All 240 cells ran once, with a release build of `f9cdf12b` plus the changes to checkpoints, edits and reviews that were then under way, on 28 virtual machines with Zen 4 cores. Each cell had two cores for all its nodes and its generator. **203 held.**

The same sweep on 709bc6a5 was stopped when 231 cells had ended, of which 188 held.

| Cells that held, of 30 | 20 s | 90 s | On 709bc6a5, 20 s | 90 s |
| --- | --- | --- | --- | --- |
| Stock wallets | 30 | 29 | 30 | 26 |
| Stock wallets, with deadlines | 30 | 30 | 30 | 28 |
| Busy senders | 30 | 21 | 22 of 28 | 16 of 29 |
| Busy senders, with deadlines | 24 | **9** | 20 of 28 | **16 of 26** |

**22 cells got better, and 14 got worse.** All 14 have deadlines and busy senders, and the provers, the builder or the verifier away. The likely cause, which no run has isolated, is [the gate behind an expired backlog](expired-backlogs.md).
709bc6a5 took those sends and expired them as they came. Now they pile up at the wallets, behind nonces that have expired, and all come at once when the gate opens. Refusing such a send at once, with a reason, would tell its wallet to stop.

No report of that build showed a wrong answer, though four could not check some rules in full, and three reports were not fetched. Four broke the part of P13 which says that the chain pays again once faults stop. The misses are of three kinds.

1. **Arithmetic.** With the verifier held and no deadlines, four cells paid 94 to 100%, late, while their backlog shrank.
2. **A held verifier with deadlines misses again and again,** in all 12 cells with busy senders. Wallets resend all that was shed as soon as the node takes sends. The verifier cannot confirm that in time, so it expires too.
3. **After 90 s, most of a busy sender's backlog is refused,** whichever role is held. About 180,000 resends a round fill both cores, in the generator and the rpc node. Sends get in out of their nonces' order, and end as `nonce_gap` or `earlier_transaction_refused`.
   With deadlines the missing nonces are taken by the newest sends, which stand last in [the line](resends-in-line.md). How much of this remains with more cores is not known.

| Held | Away | For | Deadlines | Wallets | Paid | p99 | Backlog, 50 to 80 s after | Cores busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| builder | builder | 90 s | on | busy | 1% | 90.5 s | 174,725 to 151,369 | 92% |
| builder | log | 90 s | off | busy | 1% | 61.5 s | 244,142 to 269,361 | 88% |
| builder | prover | 90 s | on | busy | 2% | 41.2 s | 118,070 to 93,087 | 91% |
| builder | verifier | 90 s | on | busy | 1% | 62.9 s | 180,091 to 163,682 | 90% |
| ledger | builder | 90 s | on | busy | 0% | 106.8 s | 217,518 to 232,909 | 93% |
| ledger | log | 90 s | on | busy | 4% | 31.0 s | 124,936 to 61,655 | 83% |
| ledger | prover | 90 s | on | busy | 0% | 199.1 s | 201,746 to 213,009 | 96% |
| ledger | verifier | 90 s | on | busy | 1% | 58.5 s | 169,121 to 151,610 | 90% |
| log | builder | 90 s | on | busy | 58% | 21.2 s | 80,767 to 15,885 | 77% |
| log | log | 90 s | off | busy | 28% | 28.9 s | 183,759 to 136,932 | 80% |
| log | log | 90 s | on | busy | 1% | 55.5 s | 160,136 to 132,078 | 88% |
| log | rpc | 90 s | on | busy | 0% | 173.0 s | 225,565 to 242,980 | 65% |
| log | verifier | 90 s | on | busy | 33% | 22.8 s | 102,634 to 33,286 | 84% |
| rpc | builder | 90 s | on | busy | 5% | 37.8 s | 134,007 to 85,589 | 81% |
| rpc | log | 90 s | off | busy | 4% | 36.7 s | 183,072 to 127,902 | 71% |
| rpc | log | 90 s | on | busy | 1% | 63.6 s | 172,161 to 175,462 | 74% |
| rpc | prover | 90 s | on | busy | 4% | 37.3 s | 116,541 to 73,748 | 93% |
| rpc | rpc | 90 s | off | busy | 1% | 104.4 s | 226,871 to 228,717 | 61% |
| rpc | verifier | 90 s | on | busy | 96% | 10.6 s | 45,704 to 11,058 | 75% |
| verifier | builder | 20 s | on | busy | 0% | None | 50,716 to 96,386 | 78% |
| verifier | builder | 90 s | off | busy | 100% | 30.7 s | 127,538 to 94,740 | 66% |
| verifier | builder | 90 s | on | busy | 0% | 72.1 s | 207,292 to 217,437 | 87% |
| verifier | ledger | 20 s | on | busy | 0% | None | 40,108 to 85,649 | 69% |
| verifier | ledger | 90 s | off | busy | 100% | 30.9 s | 279,812 to 119,497 | 72% |
| verifier | ledger | 90 s | on | busy | 1% | 35.8 s | 92,149 to 70,804 | 66% |
| verifier | log | 20 s | on | busy | 5% | 45.0 s | 139,743 to 103,311 | 77% |
| verifier | log | 90 s | off | busy | 0% | 189.3 s | 263,078 to 280,321 | 92% |
| verifier | log | 90 s | on | busy | 0% | 57.2 s | 280,157 to 339,990 | 87% |
| verifier | prover | 20 s | on | busy | 3% | 33.8 s | 68,650 to 58,693 | 82% |
| verifier | prover | 90 s | on | busy | 0% | None | 249,486 to 309,221 | 85% |
| verifier | rpc | 20 s | on | busy | 0% | 52.6 s | 137,970 to 111,517 | 81% |
| verifier | rpc | 90 s | off | busy | 1% | 124.4 s | 251,300 to 253,754 | 84% |
| verifier | rpc | 90 s | on | busy | 0% | None | 278,796 to 333,093 | 50% |
| verifier | verifier | 20 s | on | busy | 0% | 27.6 s | 109,241 to 108,607 | 75% |
| verifier | verifier | 90 s | off | busy | 94% | 35.4 s | 291,431 to 243,289 | 90% |
| verifier | verifier | 90 s | off | stock | 100% | 11.5 s | 23,887 to 1,710 | 92% |
| verifier | verifier | 90 s | on | busy | 0% | 157.3 s | 230,746 to 261,621 | 96% |

## A slow start did not end the second kind

After an expired backlog, the rpc node let only a quarter more transactions be open than before the stall. That limit grew by a third in each payment's time while the verifiers kept up.
In a model with one cost for every transaction, nothing expired again, even with a verifier at 1.25 times the load.

On real processes, in test builds with three cores each, it paid 18,000 before the next miss, where the build without it paid 2,400. But the next miss came, and a minute later it paid 1% against 0%.
Our reading is that the usual number is too many just then, since nearly every transaction either adds [a tombstone](a-cheaper-expiry.md) or removes one. A test build also makes those dearer than a release does.
A limit that halves at each further miss is the next thing to try, in a release build. The code is in the commit "Take sends gradually after an expired backlog", which the next one takes out.

## Other limits that were tried

Each is one run of that release build, on six cores of a shared machine.

| Case | Result |
| --- | --- |
| `workloads/limits/provers-30k.toml`: no provers for two minutes at 30,000 a second, with 40 s to settle | 1.21 million payments expired. The rpc node peaked at 7.2 GiB, and the builder and the verifier at 6.3, which is about 4.5 KB for each on top of their usual size. No cap was applied. Sends were taken again about 18 s after the provers' return. Of the 2.44 million that were accepted from then on, 347 expired. That fits the number that wait behind a refused or shed nonce, but we did not trace them. |
| `allocations-end-at-once.toml`: half a million allocations expire together | Every promise held. Payments' p99 rose by 0.5 s, and the slowest edit took 1.2 s. |
| `most-legs.toml`: 200,000 withdrawals in one second, twice | Every promise held, and no block was lost. The p99 was 5 s over the floor. We did not check that a block reached the limit of legs, and the texts were short. |
| Every node's disk is full for 30 s, at 200 a second | All six replicas stopped and said why. They started again once there was room, nothing was lost, and payments were normal within 20 s. |
| `wiped-followers.toml`, on a later build: an rpc node, both verifiers and the lead builder lose their disks at 15,000 a second | Every promise held, and nobody was turned away. They were ready in 4 to 10 s, and losing both verifiers cost 6 s. The chain was only two minutes old. |
| The archive is away, or full, for 60 s, at 200 a second | No payment was delayed. `kestrel status` failed and named the cause, and passed afterwards. |
