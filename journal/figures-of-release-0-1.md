# Figures of release 0.1.0 on one machine

- **Topic:** Measurements
- **Summary:** Release 0.1.0 and the builds before it, on one machine.

These were measured on release 0.1.0, or on the earlier commit named, by [the manual's method](../docs/performance.md#method). `baseline` is the tag of the first
complete version (6af06e9), run alternately with the commit named unless the section says otherwise. No run had a violation or left a transaction open.

## The reference workload in detail

Where the wait goes, as medians, in a 40 s run of 3deff47 and in the second run [at 50,000 a second](#rate):

| Stage | Reference | 50,000 a second |
| --- | --- | --- |
| In the generator | 0.001 s | 0.001 s |
| Until accepted | 0.005 s | 0.044 s |
| Until the block's cut | 1.002 s | 0.981 s |
| Sealing, as an rpc node sees it | 0.036 s | 0.722 s |
| The rest of the proof | 14.994 s | 14.567 s |
| Confirming and committing | 0.013 s | 0.060 s |
| Telling the wallet | 0.004 s | 0.053 s |

### With a difficulty added

One 30 s run of each on 3deff47, and three on `baseline` on another occasion. The target, 0.25 s above the floor, is met in each.

| Workload | Worst-window p99, s | `baseline` | Until accepted, p99, ms | Until an edit is answered, p99, ms |
| --- | --- | --- | --- | --- |
| `aimed.toml` | 17.05 | 17.74, 17.08, 17.07 | 11 | 13 |
| `hot-senders.toml` | 17.18 | 17.28, 17.22, 17.15 | 47 | 15 |
| `hot-allocations.toml` | 17.06 | 17.07, 17.06, 17.07 | 14 | 15 |
| `varied-proofs.toml` (floor 22 s) | 21.65 | 21.22, 21.91, 21.95 | 13 | 14 |

The first `baseline` run of the first two rows was short of CPU, and proof times are drawn afresh in each run. With hot senders, the slowest transaction took 33 s,
and 3% were refused with a reason. With aimed edits or hot allocations, revocations wait for legs in flight, and their p99 is 15 to 16 s.

## While machines fail

At the reference load. The files are in `workloads/faults/`. The first row is three runs on 3deff47, with the loss from 20 to 50 s.
The rival and outage rows are one run each on a65b1ff, with 2 confirmers on a busy machine. The rest are one run on 6c5038c.

| Workload | Result | Target | |
| --- | --- | --- | --- |
| `machine-lost.toml`: a process of every role, leaders included | Worst-window p99 17.46, 17.46, 17.45 s (`baseline`: 17.46, 17.39, 17.62 s) | 18.5 s | met |
| `rival-builders.toml --builders 4` | The head advances by one; no `busy`; worst-window p99 30.8 s | It keeps moving | met |
| `harrowgate-outage.toml`: away for 90 s | The head moves 15.25 s after its return; no `busy` | 18 s | met |
| The same | Sends from 20 s after its return are final within 17.3 s | No backlog after 45 s | met |
| `harrowgate.toml --flood` | Worst-window p99 17.37 s | 1 s above no flood | met |

The rival workload also freezes the only builder that cooperates, which costs one proof. In the outage, 2.3% of transactions are
refused: bad legs, legs that banks' edits overtook, and those wallets' later nonces.

## Rate

`kestrel bench workloads/50k.toml --verifiers 1`: the reference mix from 4,000,000 wallets, 12,000 edits a second and 3 confirmers.
Three 60 s runs of afdb50b on a second machine of the same kind, on which everything took about two fifths more CPU.
`baseline` cannot carry this load, and its runs there were on another occasion.

| | afdb50b | `baseline` |
| --- | --- | --- |
| Finalized a second | 50,000, 50,000, 48,800 | 31,100, 32,000, 31,600 |
| Turned away | None, none, 2.3% | 37%, 35%, 36% |
| Worst-window p99, which counts only with none turned away | 17.80, 17.55, 20.64 s | 23.03, 21.82, 21.94 s |
| CPU-seconds that the machine waited for its host | 8, 14, 71 | |
| Memory | 44 GiB | 31 GiB |

The target is 50,000 within 1 s of the floor, in under 64 GiB. It was **met in two runs of those three**.
On the machine of the reference runs, 3deff47 met it in both of two runs, with 17.31 and 17.30 s and 43 GiB, and ce1f63d held 62,000 a second once, at 17.81 s.
All the nodes share one disk here. When it slows Harrowgate's syncs, more legs are denied after they have executed, and the leading builder falls behind.

### Overload

`overload.toml --verifiers 1` on 3deff47, once as it is and once with shorter phases and twice the rate that it can carry:

| Run | Offered a second | Length | Committed a second | `busy` | p99 of those accepted |
| --- | --- | --- | --- | --- | --- |
| 1 | 50,000 | 30 s | 50,000 | None | 17.8 s |
| | 100,000 | 60 s | 71,300 | 25% | 20.6 s |
| | 50,000 | 30 s | 53,200 | 2.6% | 17.8 s |
| 2 | 50,000 | 10 s | 49,900 | None | 18.4 s |
| | 140,000 | 40 s | 72,100 | 48% | 22.3 s |
| | 50,000 | 15 s | 49,800 | None | 17.4 s |

Every accepted transaction ended, and memory peaked at 57 GiB in both. The target is a rate within 20% of the peak, and no run of this mix on this machine has
committed more than these. Offered 110,000 on the second machine, `baseline` committed 30,500.

### CPU per transaction

Microseconds for each finalized transaction, in the second of the three runs at 50,000 a second, from the report's `cpuSecondsByRole`.

| Role | Processes | In all | In each | `baseline`, in all | What one core needs for its main work alone |
| --- | --- | --- | --- | --- | --- |
| rpc | 2 | 155 | 78 | 252 | 10 to recover a sender (at one node), and 2 to 5 to execute |
| Verifier | 3 | 154 | 51 | 314 | 10 to 13 to check a signature, and 2 to 5 to execute |
| Builder | 2 | 69 | 35 | 96 | 2 to 5 to execute |
| Ledger, with the edits | 5 | 67 | 13 | 114 | |
| Log | 5 | 50 | 10 | 113 | |
| Load generator | 1 | 18 | 18 | 28 | |

The limits are from microbenchmarks on the same kind of machine: `cargo bench -p kestrel-chain` for `validation` and `signatures`, and revm's
550,000 native or 220,000 token transfers a second in memory. Without AVX-512 IFMA, recovering a sender takes 36 µs.
They leave out the state trie, receipts, TLS, JSON and storage.

### Beside anvil

`workloads/transfers.toml`: native transfers from 400,000 senders, with the rate raised in steps until the node falls behind. Three rounds,
each of `baseline`, 3147d95 (both with `--verifiers 1`) and anvil 1.7.1. anvil had the flags in
[Workloads](../docs/bench.md#comparing-with-another-node) and the whole machine. It does not replicate, verify or settle.

| Node | Steps, thousands a second | Highest step held | At the next step |
| --- | --- | --- | --- |
| Kestrel | 50, 70, 90, 110; 15 s each | 90,000 in all three; worst-window p99 17.98, 17.50, 17.60 s | Committed 95,600, 104,000, 96,500 |
| `baseline` | The same | 50,000 in all three | Committed 43,100, 55,300, 62,900 |
| anvil | 15, 20, 25, 30, 35; 12 s each | 25,000, 15,000, 20,000 | Fell behind, and did not recover |

That is 3.6 times anvil's best, and the target is twice. The steps are too short to show that a rate lasts.

## The commits behind figures that the manual keeps

| Figures | Commit |
| --- | --- |
| Leg policies at 30 and 300 edits a second; at 3,000 | 6c5038c or before; 3388ba6 |
| Three sites: the round trips and the first three faults; the other faults; the black-box check | fc1dedb; f5b4f0c; b1721f9 |
| A thousand processes: on one machine; on a hundred | 3deff47; 3144b85 with two small changes |
