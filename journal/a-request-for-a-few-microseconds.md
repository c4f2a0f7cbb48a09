# A request for a few microseconds

- **Topic:** Wallets and the public ports
- **Summary:** The port speaks HTTP/2 itself, a connection counts its own reserve, and a front gathers reads of accounts.

## The problem

A stock payment with ten reads is 13 requests, and a refusal is two. So the cost of one small request decides both what a payment costs, and [what an overloaded node keeps](turning-a-wallet-away.md).
[The last attempt](turning-a-wallet-away.md#the-cost-of-a-read) trimmed that path, and gained nothing.

In a saturated front no function had over 5%. The hottest instructions were the first touches of a large future and of the allocator's free lists, so we took the time for cache misses. The machine had no counters to confirm that.
Each stream had a task, two maps of headers and an account in four budgets, and each read had a question of its own to an rpc node.

The h2 library also ends a whole connection after 100 empty frames, or once tiny unread frames pass a limit. One client of a proxy can cause either.

## Options

| Option | Verdict |
| --- | --- |
| Keep h2, run small streams in the connection's task, and filter frames before it | Not built. It leaves h2's 16% and the maps that its interface needs, and the filter is half a parser. |
| **Speak HTTP/2 ourselves** | Chosen, as for plain HTTP/1.1 before. It is about 1,600 lines with HPACK and its tests. The table of headers keeps each field parsed, tiny frames are joined, and all ready replies leave in one write. |
| **Let a connection count its own reserve of each budget** | Chosen. The reserve was already promised whatever others held, so taking it first changes no bound. A small request then takes no shared lock. |
| **Put the balances and nonces of all who wait in one question** | Chosen. It uses the grouped read that release 0.5.0 already answers. Only the exact form of an address and `latest` is gathered, since one read of an old block would hold up the rest. |
| Cache balances at a front | Not built. The bench repeats one read, so it would flatter us. Real wallets read different things. |
| Gather receipts too | Not built. One can be 15 MB, and would be charged to nobody. |

Batches and large bodies still get a task, so that parsing one holds up nobody else on its connection.

**What our own HTTP/2 costs.** It is code that faces the internet, and that we must now keep. It is tested frame by frame, with random frames, and against hyper's client and HAProxy. We could not get h2spec, so that has not been run.

## Measurements

These are shares of a front's CPU under `stock-reads.toml`. The three changes landed together, so **their gains are not known apart,** except as these shares suggest.

| | HTTP/2 and headers | Allocation and copying | Admission | Tokio and futures | Kernel | Signatures |
| --- | --- | --- | --- | --- | --- | --- |
| Before, saturated, on a busy machine | 23% | 19% | 11% | 13% | 15% | 1% |
| After, on an idle one without AVX-512 | 6% | 24% | 10% | 13% | 16% | 7% |

On four cores of the busy machine, offered 2,000 payments a second, the old build finalized 861 and the new one all. The new one took 488 µs of the front and 288 of the rpc node, and the old one 1,366 and 492 for each that it finalized, refusals included. That is one run of each.

On seven cores of an idle AMD EPYC, at 3,000 a second, three runs took 467, 360 and 466 µs of the front, and 317, 238 and 316 of the rpc node.
**They have no arm for release 0.5.0,** since our script gave its clusters the same ports. So the aim of half is likely met, and not shown. TLS was not measured again.

**The floor** is about 170 µs: the 73 that the front's kernel took, 17 for a signature, 56 for the rpc node's estimate, execution and hashing, and a guess of 2 to parse and answer each request. We are 3.5 to 4.6 times above it.

## What did not help

These were built behind switches (d18742ac), and each ran once on each machine. The figures are the front's µs.

| Variant | Busy machine, against 423 | Idle machine, against 360 to 467 |
| --- | --- | --- |
| One request thread, or two on the idle machine | 432 | 457 |
| Sleep 300 µs before a thread parks | 418 | |
| Huge pages | 376 | |
| Huge pages, and 128 freed blocks of each size up to 4 KiB kept for reuse | | 421 |

We expected fewer wake-ups to matter, and they did not. Huge pages may give a tenth, which is within the idle machine's noise, so they deserve a proper comparison.

## What stands in the way

A lone call still makes about 40 allocations, by a count of the code, and its future is about 2 KiB. They go cold while it waits for its rpc node. The next step is to keep one small record for a gathered read, with no future of its own.
