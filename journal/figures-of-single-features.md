# Figures of single features

- **Topic:** Measurements
- **Summary:** The full tables behind the short figures that the manual gives beside each feature.

The manual says in a sentence what each of these features costs. These are the runs behind those sentences, by the page that has them. They are of builds from release 0.4.0 to just before 0.6.0.

## Ethereum methods

### A stock payment

At 3,000 a second on shared connections, a payment with ten reads takes 360 to 467 µs of a front's CPU, and 238 to 317 µs of its rpc node's. That is three runs of `scripts/measure_stock.py reads`, on seven idle cores of an AMD EPYC without AVX-512.
At a lower rate, or on a connection of its own, it [costs several times as much](cost-of-a-stock-payment.md).

From about 800 payments a second at one node, a fill and a send each wait up to 10 ms for others, since a batch costs less. From 2,000, an append or a balance at a front waits up to 4 ms too.

### Past reads

These are rough figures of release builds, with the client and one node of each role on two busy cores, and data in memory. The tool fills a new chain, and asks about a block that has left memory.
The small chain's are the middle of three runs. The large chain's devnet had `--wallets 100000 --block-time 20s`, and anvil `--no-mining --chain-id 7447 --gas-limit 100000000000 --base-fee 0`.

```sh
cargo run --release -p kestrel-rpc --example time_past -- URL 100 10 100               # small
cargo run --release -p kestrel-rpc --example time_past -- URL 100000 100000 1000000    # large
cargo run --release -p kestrel-rpc --example time_past -- URL 10000 10000 10000        # anvil's large
```

| Median, ms | Kestrel, a block of 10 | anvil 1.7.1, the same | Kestrel, a block of 100,000 that is a million back | anvil, a block of 10,000 |
| --- | --- | --- | --- | --- |
| `eth_getBalance` | 0.2 | 0.1 | 0.4 | 16 |
| `eth_getStorageAt` | 0.5 | 0.1 | 0.4 | 20 |
| `eth_call` | 0.5 | 0.2 | 0.7 | 20 |
| `eth_simulateV1` | 0.6 | 0.2 | 0.7 | 18 |
| `debug_traceCall` | 0.4 | 0.1 | 0.7 | 20 |
| `debug_traceTransaction`, `callTracer` | 0.5 | 1.3 | 1.0 | 290 |
| The same, `prestateTracer` | 0.5 | 1.6 | 0.8 | 820 |
| The same, with no tracer | 0.7 | 0.1 | 1.3 | 0.2 |
| `debug_traceBlockByNumber`, `callTracer` | 0.6 | 14 | 3,300 | Five calls had not ended after 7 minutes |
| A page of a wallet's transactions; of its transfers | 0.3; 0.3 | Not served | 0.8; 0.9 | Not served |
| A page of 1,000 transfers | | | 3.1 | |

By default anvil lists no opcodes. What Kestrel adds on a small chain is mostly [the check of the head](../docs/ethereum-methods.md#the-check-of-the-head), and that becomes 5 ms after a thousand reads in a row.

| For each transaction of the large load | Measured |
| --- | --- |
| CPU with both settings, on the recorder's thread; on the stores' threads | 24 µs; 10 µs. So the recorder falls behind at about 40,000 a second. |
| Disk for past state | About 300 bytes, which is 39 GB for a day at 1,500 a second |
| Disk for the index of wallets | About 600 bytes |

Payments hardly notice the recorder. At 1,500 a second on those two cores, the wait was +0.06 to +0.07 s with both settings off, and +0.07 to +0.08 s with both on, in three runs of 20 s each.

## Harrowgate API

### Statements

These are single runs of `KESTREL=target/release/kestrel tests/statements/run million`, on four cores of a busy machine that also ran the devnet. The day had a million transfers, and the archive was a folder.

| Format | Size | From the disk | From the archive | The command's memory |
| --- | --- | --- | --- | --- |
| `csv` | 180 MiB | 3.0 s | 3.8 s | 45 MiB |
| `camt.053`, `camt.054` | 868 MiB | 7.4 s, 7.6 s | 7.7 s, 7.6 s | 80 MiB |

The replica's memory grew by 14 MiB from the disk, and by 234 MiB from the archive just after a restart. A bucket would add about 2,000 round trips.
With three replicas of an optimised debug build, `close-day` took under 30 ms for 1,000 banks and about 100 ms for 10,000.

## Deployment

### Distant sites

These ran once each at three sites 80 ms apart, with every node on one 32-core AMD EPYC. The two calm runs at the reference load had 16 of the cores each. Calm runs lasted 60 s. No run broke a promise, lost a block or turned a send away.

```sh
kestrel bench workloads/faults/FILE --ledgers 3 --logs 3 --builders 3 --rpcs 3
```

| File | Case | Worst 10 s over the floor | Target |
| --- | --- | --- | --- |
| `three-sites.toml` | The reference load | 0.47 s | 0.5 s |
| | The same, with a tenth from stock wallets | 0.60 s | 0.5 s |
| `three-sites-20k.toml` | 20,000 a second, with 3 participants | 0.55 s | 0.5 s |
| `leading-site-lost.toml` | The leaders' site is killed | 1.08 s | 1.5 s |
| | It is frozen | 1.30 s | 1.5 s |
| | It is cut off | 1.02 s | 1.5 s |

A stock wallet took a median of 0.48 s to connect, fill and send, and 0.59 s at p99.

The last file was shortened to 130 s, with faults of 12 s, and its rows are of fixed windows. A tenth of its load is from stock wallets. The three losses failed 110 of their fills, 28 sends and 1,553 reads by waiting wallets, which asked again.
The slowest payment of that run took 6.7 s over the floor, as the site was cut off.

Edits are [on notice](../docs/architecture.md#edits-on-notice), so distance costs them one more commit, and costs the builder no wrong predictions.
`aimed-edits-with-a-site-lost.toml` offers 30,000 transactions and 3,600 edits a second, at sites 20, 70 and 90 ms apart. These are three runs on 20 of those cores, with the flags that the file gives.

| Phase | Finalized a second | Turned away | Worst p99 over the floor | An edit's p99 |
| --- | --- | --- | --- | --- |
| No fault | 29,900 or more | 0 | 0.4 to 0.5 s | 0.3 to 0.4 s |
| A minute without the leaders' site | 26,500 to 30,000 | 0 to 11% | 1.9 to 4.1 s | 1.0 to 1.4 s |
| 20 s after its return | 29,700 or more | Under 1% | 0.9 to 1.1 s | 1.4 s |

## Maintenance

### Rolling restarts and upgrades

These ran once each, with every node on one otherwise idle 32-core AMD EPYC. Stock wallets paid beside the load, through a balancer. No run broke a promise, lost a block or turned a send away.

```sh
kestrel bench workloads/faults/FILE --ledgers 3 --logs 3    # for the upgrade, add --upgrade-to "$(tests/upgrade/build --release)"
```

| File | Load | Worst 10 s over the floor | Slowest payment | Stock wallets' failed calls | Slowest return of a node |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart.toml` | The reference | 0.34 s | 17.52 s | 0 | Not timed |
| `rolling-upgrade.toml` | The reference | 0.20 s | 17.32 s | 0 | 6 s |
| `rolling-restart-fast.toml` | 36,000/s, 4,000,000 wallets, 1 s blocks and proofs of 5 to 7 s | 0.15 s | 8.35 s | 0 | 19 s |

The first ran on 16 of the cores, beside another cluster, with its restarts from 30 s. The second was shortened to 200 s, and its activation had ended by 157 s.
[The journal](draining.md) compares each role's drain with a kill.

## Administration

### Amendments under load

`tests/drill/run` makes every kind of change on a deployment under load, audits the chain, and restores its backups. `--every-backup` also restores from before each step.
With a release build in `KESTREL`, `--workload workloads/drill.toml` gives it the reference load, a tenth of it from stock wallets. In one such run of release 0.4.0 on an idle 32-core AMD EPYC machine, the worst window's p99 was 0.05 s over the floor of 17 s.
The slowest of 284,671 payments took 17.22 s. No send was turned away, no block was discarded, and no election was needed.

## Replication

### An old chain

`scripts/time_age.sh 3000000 300000000` times a chain with that many settled IDs, on SeaweedFS. This is one run on 32 idle cores. An uncached leg finds no run in the kernel's cache.

| IDs | Both groups restored | A new payment final | Every run fetched | A wiped replica ready | A leg's check | Uncached |
| --- | --- | --- | --- | --- | --- | --- |
| 3 million | 0.9 s | 7.7 s | 8.5 s | 0.7 s | 19 µs | 133 µs |
| 300 million | 1.8 s | 12.2 s | 53 s | 0.7 s | 36 µs | 340 µs |

At that pace, after a year at 30,000 transactions a second, blocks with legs would be slow for 14 minutes after a restore.

## Followers

### A reference participant

Every block waits for them, so **use one only up to 20,000 transactions a second**, the highest rate that has been run. In 40 s of the reference mix at that rate,
with one among three participants and the whole cluster on 16 cores, the wait was 0.14 s over the floor.

## Admission

### Refused bytes

These are the bytes that a flood adds to a replica, from `cargo test --workspace --lib backoff -- --nocapture`, which plays whole days against the rule and counts 200 bytes of overhead for a record:

| Wallets that pay nothing | The first day | Each later day |
| --- | --- | --- |
| One | 67 to 93 MB | At most 46 MB |
| 10,000 | 168 to 732 MB | At most 44 MB |

## Archive

### A restore of a year

`scripts/time_restore.sh 560000 400` restores a year's tiny segments from a throttling SeaweedFS, and takes over half an hour. On two busy cores, a new payment was final after 10.7 to 23.3 s in five restores, against 11.6 to 20.5 s with 5,900 segments. [The journal](manifests.md) has the runs.
With no manifests yet, one such restore took 62 s, and the conversion ended after 560 s.

The restored log loads its pages in the background, newest first, and a reader of an old position waits for them. That wait does grow: with 100,000 segments it was 15 to 23 s.

## Bench

### Bursts of bad legs

Stored bytes grow in proportion to a burst. In one run of `scripts/stored_bytes.sh target/release/kestrel 0 2500 5000 10000`, each bad leg added 140 to 170 bytes to the log's Raft log, and 155 to Harrowgate's.
