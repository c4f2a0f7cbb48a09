# The baseline

- **Topic:** Measurements
- **Summary:** The first complete version, against which later ones are timed.

The tag `baseline` is commit `6af06e9`, the first on which the reference workload and its two variants were
all measured and passed. Later versions are timed against it.

These are **measured**, one 120 s run each, on an otherwise idle 32-core AMD EPYC VM that ran all 114
processes and the load generator: `kestrel bench workloads/NAME.toml`. The prover is the stand-in.

| Workload | Floor | Worst-window p99 | Accept p99 | `refusing` p99 | Edit p99 | Revocation p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `harrowgate` | 17 s | 17.074 s | 71 ms | 190 ms | 100 ms | 0.13 s |
| `varied-proofs` | 22 s | 21.867 s | 73 ms | 151 ms | 103 ms | 0.18 s |
| `aimed` | 17 s | 17.062 s | 77 ms | 177 ms | 124 ms | 15.5 s |

Each accepted 179,804 transactions and settled about 14,050 legs, with no violation, no unexplained refusal,
nothing open and no block discarded. The reference run used 1,637 CPU-seconds in its 80 verifiers, 395 in the
ledger, 284 in the log, 91 in rpc nodes and 36 in builders.

The model's prediction that holds would put the wait at the floor was right. What it could not show was the
cost of everything else on the same machine: the accept and edit tails were three to four times their 25 ms
target, and a Raft replica used half a core at a trivial load.

The same workload on the development machine, at a load average near 200 from other builds, gave 31.6 s and
25,727 `busy`, with no promise broken. No latency from that machine is a figure.
