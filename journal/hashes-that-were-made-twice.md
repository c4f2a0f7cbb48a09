# Hashes that were made twice

- **Topic:** Execution and state
- **Summary:** The EVM reuses the hashes that found a token's balances.

**Problem.** A lone Keccak permutation costs seven times one in a batch, and scalar Keccak was still 3.7% of a whole cluster's samples, more than all the batched hashing.

| Where | Cause | Gain by itself |
| --- | --- | --- |
| Admission, and a verifier's check of signatures | alloy's `into_typed_transaction` encodes and hashes the whole transaction, and we dropped the hash. | The `signatures` benchmark at 4,096 went from 3.4 and 3.1 µs to 2.7 and 2.8, side by side. |
| The EVM, in a token transfer | Reading ahead hashes both balances' slots on the lanes, and the contract then hashed them again. | 0.4 µs a transaction in each follower. |

The second was [built before and deleted](layers-and-speculation.md#what-each-step-gained), because no run showed its gain. Runs differ by more than it gains, so that method could not have.
This time we counted samples: two builds of `execution builder 400000 20000 30` ran side by side under `perf`, at 2,000 samples a second. Scalar Keccak fell from 2,563 samples to 1,867, and
the new instruction and its records took 150 more. The rest is mostly the benchmark making its own traffic.

The instruction only answers when the very 64 bytes are already in memory and the gas is there. Anything else goes to revm's own. The reference executor does not have it, so the tests that compare the two guard it.

**Left.** A leg's hashes in the gateway, and the keys of reads that no guess foresaw.
