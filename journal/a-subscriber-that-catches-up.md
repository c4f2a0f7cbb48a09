# A subscriber that catches up

- **Topic:** Wallets and the public ports
- **Summary:** `outcomes` can list only some senders, and a node keeps the lists of its last large blocks in memory.

**Problem.** On [many machines](where-the-time-goes.md#what-stood-in-the-way-then), a generator that fell behind the `outcomes` stream stayed behind until the load ended. That cost one run 49 s, and spoilt two others.
Every subscriber was sent every block's whole list, which is 22 MB at 150,000 a second.

**We first blamed the size.** But that generator's progress shows more. Under load it took in about 0.55 blocks for each that was committed, and once the load had ended only 0.6 to 1 a second. The cause is in the node:

1. It keeps 512 MiB of final blocks, and at least four. At that rate, a subscriber that is 8 s late needs a block from the disk.
2. Reading one back unpacks every transaction and receipt, and hashes each transaction again.
3. A connection whose reads take over 250 ms gets threads that yield to all other work, and the node had little time to spare.

So a filter alone would have made things worse. Subscribers that fell behind together had shared one reading of a block, and each filter would have needed its own.

## Options

| Option | Verdict |
| --- | --- |
| A list of senders | Kept, since a payment provider has a few busy wallets. It cannot name a generator's 25 million. |
| **Ranges of addresses, in the same list** | Chosen. A provider can split the stream between workers, each of which sees its senders' nonces in order. |
| A Bloom filter of senders | Argued. It needs over 15 MB for 25 million, which a front would have to keep in order to resume the subscription. |
| A part of the transactions' hashes | Argued. A generator could sign until its hash fits, but no real sender would. |
| Keep more whole blocks | Argued. A transaction takes about 1 KB there. |
| Read old blocks at the usual priority | Argued. Anybody could then take a node's cores by replaying. |
| **Keep only the sender, hash and gas,** 56 bytes | Chosen. 256 MiB hold 32 s at 150,000 a second. A node with no subscriber keeps nothing. |

## What each change gains

A small devnet and its generator shared four cores of a busy machine, at 25,000 a second in blocks of 5 s. A new subscriber began eight blocks back, and timed its first four, which had left memory. The builds alternated, with a new seed for each pair, and every run passed its checks.

| Build | ms a block, in three runs | MB a block |
| --- | --- | --- |
| Before | 346, 364, 450 | 7.3 to 8.4 |
| With the lists kept | 137, 131, 161 | 8.5 to 8.7 |
| And a filter for a quarter of the addresses | 56, 32, 43 | 2.1 to 2.2 |

The times include the client's reading. In one more pair, with past state kept and the machine far busier, a block took 906 ms before, 101 with the lists, and 29 with the filter.
The rpc node's CPU for a transaction did not change: 42.2 to 44.3 µs before, and 42.9 to 44.1 after. These runs show the cost of a late block, and not yet that a full node's subscribers catch up.

## What it costs

- An rpc node with a subscriber takes up to 256 MiB more. One that is further behind than those lists reach still gets blocks from the disk, and may not catch up on a full node.
- A generator's wallets are now those in its range of addresses, so each derives the whole population's. At [2.5 µs each](rooflines-of-a-large-state.md), 100 million take about a minute on four cores, where a quarter took 16 s.
- A filtered message gives the block's count of transactions. The bench needs it to know whether it can check the operator's fees. On a private chain that count is others' business, so the subscription stays the auditors' even for one's own address.
- Release 0.5.0 refuses `senders`, and the bench then subscribes without it. It compares two nodes' lists only if both were filtered or neither was.

## What else an rpc node spends

We looked for a cheap cut of the node's CPU, and found none. Behind a front at 15,000 a second, with no past state and no index of wallets, `perf` showed a flat profile. Keccak on vector lanes had about 7%, the kernel 23%, and no other function 3%.
On many machines at 200,000 a second, 1.6 of the busiest node's 5.7 cores went to short-lived threads. Reads of blocks that have left memory run on such threads, so subscribers that keep up should spare some of that. We have not measured how much.
