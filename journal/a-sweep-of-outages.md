# A sweep of outages

- **Topic:** Testing
- **Summary:** Each outage is played against nodes that have only 1.5 times the CPU that they need, since an idle node recovers from anything.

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

## Other limits that were tried

Each is one run of that release build, on six cores of a shared machine.

| Case | Result |
| --- | --- |
| `workloads/limits/provers-30k.toml`: no provers for two minutes at 30,000 a second, with 40 s to settle | 1.21 million payments expired. The rpc node peaked at 7.2 GiB, and the builder and the verifier at 6.3, which is about 4.5 KB for each on top of their usual size. No cap was applied. Sends were taken again about 18 s after the provers' return. Of the 2.44 million that were accepted from then on, 347 expired. That fits the number that wait behind a refused or shed nonce, but we did not trace them. |
| `allocations-end-at-once.toml`: half a million allocations expire together | Every promise held. Payments' p99 rose by 0.5 s, and the slowest edit took 1.2 s. |
| `most-legs.toml`: 200,000 withdrawals in one second, twice | Every promise held, and no block was lost. The p99 was 5 s over the floor. We did not check that a block reached the limit of legs, and the texts were short. |
| Every node's disk is full for 30 s, at 200 a second | All six replicas stopped and said why. They started again once there was room, nothing was lost, and payments were normal within 20 s. |
| The archive is away, or full, for 60 s, at 200 a second | No payment was delayed. `kestrel status` failed and named the cause, and passed afterwards. |
