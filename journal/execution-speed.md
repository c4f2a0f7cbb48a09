# Where execution's time goes

- **Topic:** Execution and state
- **Summary:** Where execution's time goes, and why reading ahead was first left out.
- **Overturned by:** Reading ahead: [rate-on-dedicated-machines](rate-on-dedicated-machines.md)

The aim was 250,000 tx/s on one thread, and a 100,000-transaction block sealed in about 100 ms. **Both were missed**
in the only conditions measured: a 32-core EPYC VM shared with other builds, at a load average of 24 to 100, where
runs of one binary differ by a factor of two. Nothing here was measured on a quiet machine.

    cargo bench -p kestrel-chain --bench execution -- 4000000 100000

The mix is 46% payments, 46% ERC-20 and 8% withdrawals, with 300 of every 1,000 transactions rewound and run again.

| Wallets, block | Execute | Rewinds | Seal | tx/s, with rewinds |
| --- | --- | --- | --- | --- |
| 400,000, 3,000 | 17 to 55 ms | 3 to 5 ms | 8 to 24 ms on 8 threads | 50,000 to 147,000 |
| 4,000,000, 100,000 | 710 to 1,000 ms | 77 to 145 ms | 140 to 420 ms on 32 threads | 88,000 to 128,000 |

Sealing the large block takes 1.4 to 1.9 s of CPU, about twice what executing it does.

## The wrong guess: that the EVM would be the cost

Running a transaction again after a rewind takes about 3 µs, and running it first about 8. In a profile of the
executing thread, the interpreter is a few percent. The rest, roughly: Keccak 40% (trie keys and Solidity's mappings),
cache misses walking the tries 25%, and fresh pages and allocation 25%.

## What was built

None of these was timed alone.

- **An undo log over a flat overlay.** A rewind costs what it undoes, and leaves the parent's values cached, which is
  why the second run is cheap. The tries are touched once, at the seal.
- **Payments skip the EVM** when neither account has code. The executable specification checks this path.
- **One EVM for each thread.** revm's context is not `Send` and builds its tables on creation, so a draft swaps its
  overlay in for each transaction.
- **A transaction keeps only its bytes** and is decoded when needed (about 1% of the profile), because millions are in flight.
- A contract's storage trie is found once a block, and legs are digested only if their transaction has a denial.

## What was tried and removed

| Idea | Result, 4,000,000 wallets |
| --- | --- |
| alloy's global Keccak cache, since keys are hashed once to read and again to seal | No gain: 870 to 1,540 ms against 710 to 1,850 ms without, run side by side. The noise would hide 20%. |
| Reading ahead on 8 threads: accounts, and ERC-20 balances guessed from the calldata | The executing thread's CPU fell from about 930 to 615 ms a block, but the total rose to about 1,350 ms, and wall time fell by only 15%. Total CPU matters more when many nodes share a machine. It may pay on dedicated ones. |

Interleaved lookups and eight-lane hashing were [built later](rate-on-dedicated-machines.md).
