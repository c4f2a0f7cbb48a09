# A profile-guided build

- **Topic:** Execution and state
- **Summary:** A script builds with a profile. Link-time optimisation did not pay.

**Problem.** Most of a node's time is spread thinly over branchy library code, which no single change reaches. A model that profiled release 0.3.0 gained 11 to 13% from a profile-guided build, and 20% in replicas.

**Method.** Small clusters (one of each role, 400,000 wallets, 4,000 to 6,000 transactions a second) ran side by side on four cores of a busy EPYC VM with AVX-512, from the same source. The figure is the CPU time of all nodes beside the plain build's.
The profile came from another workload and seed, of the same mix.

| Option | CPU | Cost | |
| --- | --- | --- | --- |
| Thin link-time optimisation | + 0.2%, one round | Every build relinks everything | Not kept. [An earlier try](state-trie.md#a-second-pass) found no gain either. |
| **A profile, in a script** | − 9.9% and − 8.6%; replicas − 11 to − 14%, verifiers − 2 to − 3% | Two builds and a run: 6 minutes on 14 cores | Kept |
| A profile in the repository, used by every build | Not tried | 69 MB that goes stale with each change and each compiler | |

The plain `cargo build --release` is unchanged, and is what every other figure measures. `scripts/release` also stays plain, since the guided build needs `llvm-profdata` and has had no fault tests.

**What failed.** A program writes its counters as it exits, and the bench kills its nodes. LLVM's continuous mode keeps them in a mapped file instead, but `llvm-profdata` then called the files truncated. They lack the
profile of indirect calls, which that mode cannot hold, so the script turns that part off. Letting the nodes exit would bring it back, and might gain a little more.
