# Faults on real processes

- **Topic:** Testing
- **Summary:** Links are cut inside the node, with no need for root.
- **Overturned by:** [fault-injector](fault-injector.md)

## Cutting traffic without root, and without a switch in the product

| Option | Verdict (argued) |
| --- | --- |
| Firewall rules or network namespaces | Need root, and Linux. |
| A proxy before every node | On loopback it cannot tell who is calling, TLS hides which reply is which, and it doubles the cost of every message. |
| A flag or endpoint on `kestrel node` | Then production has it. |
| **A hidden command that runs the same node with a tap** | Chosen. |

A tapped fault lasts as long as the bench's connection to the node. With "set" and "clear" messages,
overlapping faults would clear each other, and a killed bench would leave a node cut off.

An old disk must be one that a crash could have left, so the node is frozen for the copy. Freezing a leader
for a whole copy would add an election that the workload did not ask for. Hence two passes: the freeze covers
only the files still being written.

## What the runs found

Measured with a development build, 2 confirmers, 300 transactions and 600 edits a second and 15 s proofs, once
each, on a shared 32-core VM at a load average of 100 to 350. So the times are rough, and err high.
No run broke a promise or left a transaction open.

| Workload | Worst 10 s p99, over the floor | Longest gap between commits |
| --- | --- | --- |
| `machine-lost` | 2.0 s, in a window before the fault | 2.9 s |
| `machine-frozen` | 0.9 s | 2.4 s |
| `machine-cut-off` | 1.3 s | 2.4 s |
| `old-and-empty-disks` | 1.3 s | 3.2 s |
| `lost-replies` | 4.4 s | 5.9 s |
| `rival-builders`, without its pause | 2.7 s | 4.3 s |
| `rival-builders` | 15.1 s | 16.4 s |
| `harrowgate-outage` (90 s) | 104.8 s | 105.9 s |
| `provers-down` (20 s) | 33.8 s | 35.4 s |
| `everything-killed` (5 s) | 22.2 s | 23.9 s |

Three things were fixed.

- **A woken rpc node said `busy`** to 74 sends. Its lag was the age of a log end that it had heard of just before
  the freeze. Lag now starts again after a second without word from the log.
- **Rivals stopped the head for a whole proof** (p99 31 s). The first guess, that they had taken every prover,
  was wrong. A builder that had sealed the same block as the others left that branch when it began to compete, and
  cancelled every order for it. Now only a builder that cooperates cancels a live block's proof.
- **Rivals never won.** They span more cuts, so the builder that cooperates always sealed first, and the workload
  showed nothing about losing a height. It now freezes that builder for a while. The handover costs one proof,
  since rivals will not use its blocks.

Five runs of 300 s with `--random-faults` (seeds 1 to 5, 150 transactions a second) also passed, as did one that
took away a majority or all of each role in turn.

Three more were left at the time.

- With seed 5 and 15 s proofs, four blocks in a row got one prover each, just after two builders had been away. One
  of those provers was then cut off, and the head stood still for 13 s. That was [fixed later](keeping-track-of-provers.md).
- After the outage the backlog went into ten blocks at once, each proved twice, and no prover was free for the
  next 10 s. The rule for second copies assumes that proofs end evenly.
- While the log's replies were lost, new sends queued behind an rpc node's four appends in flight, for up to 5 s.
  That was [fixed later](cost-of-an-entry.md#lost-replies).
