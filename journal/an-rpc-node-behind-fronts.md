# What an rpc node does behind fronts

- **Topic:** Wallets and the public ports
- **Summary:** An rpc node leaves signatures to the log, overlaps its index's cache misses, and sends a front each long message once.

**The problem.** Three rpc nodes of 8 cores are to carry 300,000 a second, which is 27 µs of CPU a transaction at each. Fronts had taken the sends off them. Yet at 149,000 a second, with 100 million wallets and no AVX-512, each took 6.2 cores, or 42 µs, and they were the next ceiling.

Each node follows every transaction, judges a third of the sends, and answers a third of the 1.7 polls that the reference mix has for each. The floors are argued.

| At each node, µs a transaction | Measured | Floor | What bounds it |
| --- | --- | --- | --- |
| Executing, sealing and checkpoints | About 24 | 8 | As at any follower |
| Signatures | 2.6, and some of the copying | 0 | The log has checked them. |
| The index of open transactions | 4.0 | 0.5 | About 12 cache misses, which can overlap |
| Encoding and storing the history | 1.7 | 0.7 | Compression and a hash |
| The rest: the log's feed, statuses, outcomes, copies and the kernel | About 10 | 2.5 | Three hashes, and 400 bytes in and out |

## Signatures

**Why did a node behind fronts check signatures at all?** A faulty rpc node could append a forged record, so a node checked any record from elsewhere before it showed a status. Behind fronts every record is from elsewhere, and 82% are polled before they are final. The batches are small, which makes each check dear.

[The log's leader now checks](the-logs-leader-checks-signatures.md), and a replica that lies can already show a node anything. So the second check guards only against a leader of release 0.5.0.

| Option | Verdict |
| --- | --- |
| The leader marks each batch that it has checked. | Exact, but it changes the log's stored format. |
| Trust the records of any block of version 6. | Wrong. A block can open long after its records were appended. |
| **Once the head has version 6, ask the log where it ends, and trust what follows.** | Chosen. The log activates first, and an older replica then exits. |

The check stays for earlier records, and for bytes that do not decode, which the log takes under any sender. A test that forges a record and expects it to stay hidden now runs at version 5.

## The index

The index was two sharded maps. Each lookup takes a lock, and the processor does not look past one, so every cache miss was waited for in turn. Each block also swept the whole map of hashes, at 41 bytes a place.

The new table lets a caller ask for 32 places before it needs them. A place is 12 bytes, since it holds 40 bits of a keyed hash and the entry is there to be compared. A closed entry is removed by its key, so nothing is swept.
The plan had been to spread the arrivals over several threads. That thread took 2 µs, nearly all in cache misses, so threads would have raised its ceiling and saved nothing.

## What each change gained

These are shares of all eight cores, in `perf` on one rpc node at 150,000 a second. Each is one run, and **the second had other machines, with AVX-512,** so only the signatures' row is safe from that.

| Functions | Before | After |
| --- | --- | --- |
| Signatures | 4.9% | None |
| The index | 7.5% | 3.4% |
| Copying in the request threads, for all purposes | 4.1% | 1.8% |
| The whole process, with a cheaper executor too | 6.2 cores | 4.0 cores |

**The index is still over three times its floor.** Closing an entry takes 0.8 µs, though every place is fetched ahead. We suspect the walks of a virtual machine's page tables, and did not measure that. `cargo run --release -p kestrel-view --example time_open_index` times arrivals and statuses alone.

## Outcomes

Every generator listens to every outcome at two fronts, at 72 bytes each. That was 57 of the 80 MB/s that an rpc node sent, by count, and it grows with the square of the rate if generators are added with it.

| Option | Verdict |
| --- | --- |
| A subscription to some senders' outcomes | It would also spare the fronts and the generators. But a generator's checks need the whole block. |
| One subscription for each front | Each subscriber has a cursor of its own, which the front would have to merge. |
| **The node offers a long message by its hash, and a front declines one that it has.** | Chosen. It works across rpc nodes, and for any kind of message. |

A subscription waits half a second at most for another that is taking the same message, so one at a failed node costs the others no more than that.

A long message also went one piece of 256 KiB at a time, each after the last was acknowledged. A block at 300,000 a second is 170 pieces. Four now go at once, but only while each is acknowledged within 50 ms, since on a narrow link they would hold up other answers. **Neither change has been timed.**

## Subscribers that never got past a large block

At 240,000 a second the chain committed on time, but from the first blocks of 450,000 transactions on, no generator heard another outcome, even 90 s after the load. The metrics show the first step, and we argued the second from the code.

1. Each message was 32 MB, and a subscription made its next one while the last was still on its way. Most of the 16 subscribers were at one rpc node, so they overdrew its 512 MiB for replies, and it closed them as hoarders.
2. They subscribed again from a block that had left the node's memory. Each had it read back for itself, on the few threads for heavy reads, and the generator leaves a node that takes 2 s. So each attempt was given up, and made the others slower.

| Change | Why |
| --- | --- |
| A long message is made only once the connection's last has gone, and there is memory for it. | Subscribers wait in line. After 8 s the old rule applies, so a hoarder cannot stop them for good. |
| The last four old blocks' messages are kept. | Subscribers that fall behind together share one reading, and one that hangs up has not wasted it. |
| The generator doubles its 2 s, up to 8 s, while none of its listeners gets the block. | To leave a slow node helps only if another is quicker. |

A larger budget would only have moved the rate at which this happens. A test has nine subscribers take blocks of which the node's budget holds one for them. It has not been run without the change.

## One sender

A sender's quota [grows with what it has paid for](../docs/admission.md#refused-transactions). In one run, one wallet sent 20,000 transfers a second for 40 s, from nonce 0. None was turned away, and the p99 was 0.3 s over the floor.
The cluster had one node of each role, on three cores of a busy machine. The workload had `sender_zipf = 100`, and no legs, tokens, polls or edits.

## A storm of resends

In a run across three sites, the median send took 198 ms, and the generator sends a second copy after 250 ms. From the 70th second, just after one front's host had taken two of its cores, nearly every send came twice.
Many copies reached the log before a judge had read the first, so the log carried 40 to 50% more. Its leader's check of an append went from 17 ms to between 55 and 120, which kept the sends slow. A far front that had been nearly idle got the overflow, and shed it.
We first guessed that this front's bound ignored its distance. Its gate does allow for its quickest append, but appends then took twice that.

## What stands in the way

At 150,000 a second a node takes 4.0 of its 8 cores with AVX-512, and the kernel's network takes about one more. At 240,000 it took 5.6 to 6.3 cores before its subscribers failed. So 300,000 leaves three such nodes no slack, and we have not shown it. Over half of that is following, which more rpc nodes do not share out.
