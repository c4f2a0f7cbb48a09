# What following costs an rpc node

- **Topic:** Wallets and the public ports
- **Summary:** Open transactions lie in log order, are checked only on demand, and reach the history through several threads.

**Problem.** At 400,000 transactions a second an 8-core node has 15 µs for each, and execution with its state root should take about 7. Every node pays for following the whole chain, whereas sends and
queries are shared out among the nodes. And no one thread may spend 2.5 µs.

## The roofline

| Step | It must | Least CPU, µs | Memory for each open transaction |
| --- | --- | --- | --- |
| Arrival | Put the hash in one table, and count the sender in another | Two cache misses: 0.2, or 0.6 on these virtual machines | 56 bytes of entry, about 60 for the hash, and 70 for a new sender |
| Proposal, commit | Mark an entry, in order; and nothing | 0.05 | |
| Closing | Count the sender down | 0.1 to 0.3 | |
| History | Encode 290 bytes, compress them to 150, hash them twice, sort a key, and copy 250 bytes to the kernel | 0.9 | 16 bytes for each key of the last 8 blocks |
| Archive | Read 170 bytes back and hash them, and upload its share | 0.2 | |

That is about 2 µs. The transaction itself and its receipt, about 500 bytes, belong to the chain. With 17 s open, the tables take 1.2 GB at 400,000 a second, and the transactions 3.4 GB.

## Measured

One 8-core virtual machine ran the whole cluster, with two rpc nodes and 1,000,000 wallets, at 25,000 a second. The figures are each thread's CPU time over 47 s, for each transaction of the chain, from one run each.
The machine was nearly full, and the same thread varied by a fifth between runs.

| µs | Tables | Files | Files, and the changes below |
| --- | --- | --- | --- |
| Arrivals | 3.1 | 3.5 | 2.3, 2.8 |
| Publisher | 0.7 | 0.7 | 0.4, 0.4 |
| Encoding, storing and closing | 4.7 | 5.2 | 5.0, 5.7, on four threads |
| Compaction, or the archive | 0.9 and rising | 1.0 | 0.8, 0.9 |
| All of those | 9.4 | 10.3 | 8.5, 9.8 |
| The busiest of those threads | 4.7 | 5.2 | 2.3, 2.8 |

**The wrong guess was that the tables were the cost.** On a young chain they were no dearer than files, because the files also hold the state diff, which is 1.5 µs of walking two tries. Another 1 µs is the kernel clearing pages that the
virtual machine has never touched. The tables did get worse with age: compaction was 2.1 µs in another run of the same length, and 7.5% of the node soon after.

| Change | Gain by itself, from the profiles |
| --- | --- |
| Entries lie in log order, and the table of hashes holds only positions, which one sweep removes | Placing and closing fell from 0.85 to 0.25 µs, and an arrival makes one search of two. A query makes one more step. |
| A record is checked against the head only when a client is about to hear of it | About 1 µs of each arrival. Being included proves it for free. |
| Encoding, the diff, freeing and storing each have a thread | No CPU. One thread would have stopped the node at about 200,000 a second. |
| The `outcomes` message is rendered while its block waits for the commit | Not timed. |

A lazy check nearly went wrong twice. A subscriber's own task cannot make it, since one that lags would find the entry gone, and push `accepted` for a finalized hash. And after a restart the history is ahead of the head, so a record
found its own refusal there, and was taken for a copy.

**One cost rose.** The first question about another node's record now [recovers its sender](history-in-files.md#keeping-the-archive-away-from-payments). With the generator's 1.7 polls a transaction, each to any node, that is about 4 µs
on each of two nodes, and less with more. It replaced a search that cost under 1 µs on a young chain, and 5 to 9 at 50 million hashes. So the whole node was no cheaper here: 62 µs before, and 66 and 70 after, with its half of the sends.

## What is left

The result is four times the roofline. In order of size:

- The diff could be encoded from the executor's own writes at the seal, for about 0.2 µs.
- Both tables wait for each cache miss, since a lock stands between one and the next. A table with one writer could fetch a whole batch's lines first.
- Each transaction is freed as three or four allocations, and cloned to be encoded. A block could own its transactions in one buffer.
