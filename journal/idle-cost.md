# Idle cost

- **Topic:** Execution and state
- **Summary:** Small processes use no huge pages, and genesis is built in slices.
- **Overturned by:** Giving memory back: [what-an-edit-costs](what-an-edit-costs.md)

**Problem.** The reference deployment is 114 processes that each do little. Together they took 42 GiB and 6 cores.

These are single runs of the reference workload for 50 s, on one 8-core VM that it nearly saturated. That VM's CPU times vary by a third between runs. Memory is the sum of
peak resident sizes, which counts the program's own 20 MiB again for each process, 2.2 GiB in all.

| Change, each on top of the last | All processes | An active verifier's heap |
| --- | --- | --- |
| Before, on a 32-core VM | 40.3 GiB | 360 MiB, and 80 of them |
| Half the verifiers [stand by](cheaper-verifiers.md) | 25.7 | 378 |
| No transparent huge pages in a small process | 20.8 | 305 |
| Packed leaves in the trie | 17.5 | 244 |
| Genesis built in slices | 16.2 | 216 |
| Checkpoints compared with a more recent state | 15.5 | 207 |

[The manual](figures-of-releases-0-2-and-0-3.md#what-followers-cost) has the figure with the last change, which makes a verifier return freed memory after 4 s. Over the
full 120 s, that took the verifiers from 12.2 GiB to 9.0. It did nothing at first, because the allocator keeps the first delay that it uses, and ours was set twice.

- **Huge pages** cost 80 to 180 MiB in every process that executes or stores. Each thread's heap touches a little of many of them. With them back on, a later build took 23.0 GiB against 17.5.
  Verifiers' CPU was 133 s with them, and 138 to 178 s in the runs without, so small pages probably cost something that this VM cannot resolve.
- **Genesis** took three times the state's size in temporary lists, which the allocator then kept. Half of a start's CPU was the kernel clearing pages. With 4,000,000 wallets on eight
  threads of a loaded 32-core VM, a start went from 5.5 s to 2.0 s.
- **Feeds** woke each verifier 40 times a second. At 10 times, and with no poll for the participant's key, a standby went from 8.5 ms of CPU a second to about 5.

**Wrong guesses.** We took genesis for most of a verifier's excess, and then the old states that checkpoints are compared with. Each was a tenth or less. The state is 45 MiB, and the rest is
probably the nine versions of it in flight, and the holes that they leave. We did not confirm that with a heap profile.

## What is left of the CPU

The target of 2 cores is missed. On this VM the deployment takes about 6.5.

| Role | Cores | What it is |
| --- | --- | --- |
| 40 active verifiers | 2.0 to 2.9 | 35 to 45 µs a transaction. A block of 3,000 rehashes the top of the trie with cold caches. |
| 10 replicas | 2.9 to 3.2 | [Waking up](cost-of-an-entry.md), about 3,000 times a second each |
| 2 rpc nodes, 2 builders | 0.9 | |
| 40 standbys, 20 provers | 0.3 | |

Spacing Raft's routine entries by 8 ms instead of 3 took 13% off the log and nothing off the ledger, with three confirmers. That is within the noise, so it was not kept.

## Restarts

With the whole cluster on that VM at 15,000 transactions a second and 4,000,000 wallets:

| Role | Loading the state | Catching up | Ready after |
| --- | --- | --- | --- |
| Verifier, from a block in flight | 6.9 s | 2.5 s | 9.4 s |
| Builder | 4.9 s | 7.4 s | 12.3 s |
| Rpc node | 4.0 s | 7.5 s | 11.5 s |

Each had only the cores that the rest left over, so this does not show whether 5 s is met on a machine of its own. `workloads/faults/restarts.toml` is the run that would.

A builder also waited for its store of settled IDs, whose journal took up to 12 s to read on a loaded machine. That is bounded, but it is now opened in the background. With 1, 4 and 16 million IDs,
the store had 10, 40 and 182 MiB on disk, and its process 105, 120 and 189 MiB. Its buffers have fixed sizes, but that run did not go far enough to show them level off.
