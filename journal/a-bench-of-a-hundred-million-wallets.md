# A bench of a hundred million wallets

- **Topic:** Measurements
- **Summary:** Addresses in batches, balances of the touched wallets, and PSS.

**The problem.** Two steps of the bench grew with the population, whatever the run did. The devnet and the generator each derived every address with libsecp256k1, at an estimated 20 µs, which is over half an hour of CPU for 100 million.
The generator also read every balance through `eth_call`, before the run and after it.

## Addresses

| Option | Verdict |
| --- | --- |
| Consecutive keys, so that each address takes one addition | Not built. The development wallets' keys are documented, and stored chains use them. |
| The generator reads the devnet's `wallets.bin` | Not built. It halves the work on one machine, but a generator on another would need 2 GB copied. |
| **A table of multiples, 12 bits at a time, with one inversion for 1,024 keys** | **Kept.** It took about 4.8 µs an address on a busy machine, against the 2.5 that was expected. |
| The same on vector lanes | Not built. It would save under a minute of a run's set-up. |

## Balances

| Option | Verdict |
| --- | --- |
| Compute the expected state root in the generator | Not built. It takes a state's memory, and would share the nodes' trie. |
| **Read the wallets that the run touched, and a million others** | **Kept,** for over 5 million wallets, so no earlier workload checks less. A wallet that should have changed and is not read counts as a violation. |

What goes unchecked is a change to one of the other wallets that takes nothing from any that is read. On a new chain the opening balances are a million wallets', if all of those are equal.

## Measured

With 100 million wallets, 1,000 banks and 400,000 allocations, on 32 cores with AVX2, once:

| Step | Time |
| --- | --- |
| The addresses, genesis and its files | About 45 s |
| Five followers build genesis at once | 47 s |
| The generator's addresses and balances | 25 s |
| The allocations | 19 s |
| **Until the load starts** | **137 s** |
| Reconciling and checking 4.5 million transactions | 17 s |

The generator had 8.5 GiB while it played, most of it for its tables of wallets.

## PSS

A sum of resident sizes counts the program once for each process: 26 small nodes of a debug build showed 2,239 MiB, and 681 as PSS. Reading PSS walks a process's page tables. In a node's `/metrics` that would be charged to the node at every scrape,
so the generator reads it, every 10 s, for the nodes on its own machine.
