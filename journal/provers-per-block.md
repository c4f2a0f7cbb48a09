# One prover per block, or two

- **Topic:** Builders and provers
- **Summary:** Prove each block twice while provers are spare.

**Problem.** A proof takes 15 s and blocks commit in order. If a prover dies near the end of the oldest proof, that block starts
again and every block behind it waits, although their own proofs are done.

**Measured.** `workloads/trade-offs/prover-lost.toml` kills the prover with the oldest proof twice in 90 s. One run of each side,
side by side on a busy shared host, with 3 ledgers, 3 logs and 3 verifiers. The host's load added about half a second to both.

| Provers per block | Worst-window p99 (floor 17 s) | Median | Longest gap between commits | Proofs started for 46 blocks |
| --- | --- | --- | --- | --- |
| 1 | 31.7 s | 16.8 s | 16.6 s | 48 |
| 2 | 17.7 s | 16.3 s | 2.5 s | 92 |

Both finalized the same 134,854 transactions, with no violation and no block discarded. With one prover, banks pay too: the
slowest revocation took 30.3 s against 17.3 s, because holds last until the block commits.

**Argued, not built.** Noticing the death sooner cannot help, since the lost work is the cost. Starting a second proof only when
the first is late costs a whole proof time as well. Resuming a half-made proof elsewhere depends on the real prover, and ours is
a stand-in.

**Chosen.** Two, while provers are spare. It doubles the largest running cost of a real deployment, to save 14 s in a rare event.
It is the default because finality is meant to stay at the floor when a machine is lost. An operator who would rather keep the
money passes `--provers-per-block 1`, and loses only time.

**Missed at first.** Two copies help only if they do not fail together. See [many-machines.md](many-machines.md) for the run in
which both provers of a block were at one site.
