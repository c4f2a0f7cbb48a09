# The rate when every node has its own machine

- **Topic:** Measurements
- **Summary:** With a machine for each node, one executing thread limits the rate.

The aim was 100,000 tx/s with 4,000,000 wallets on 8-core machines. It was **missed**. All figures are measured unless marked.

## The limit is one thread

At first 50,000 tx/s held at the floor +1.0 s, and 62,000 was the most that came through. No machine was full: a builder used
2.4 of 8 cores. Its chain thread executes, then waits for the seal, then executes again, and the two filled the interval.

| Share of a core, on a builder at about 60,000 tx/s | |
| --- | --- |
| Chain thread: trie lookups | 19% |
| Chain thread: Keccak, and the draft's maps | 10% and 9% |
| Seal: Keccak | 36% |
| Seal: walking and copying the trie | 20% |
| Fresh pages | 12% |

## What was tried

| Design | Result |
| --- | --- |
| Rebuild a trie a level at a time, and hash each level eight messages to a permutation with AVX-512. Read senders, recipients and token balances ahead, with all keys descending together. | **Kept.** 70,000 tx/s held for 100 s at +0.78 s, and a builder sealed 155,000 transactions 0.3 s after the cut. Builder CPU fell from 38 to 29 µs a transaction. At 80,000 the rpc nodes lagged and turned 3% away. The two were not timed apart. |
| `MIMALLOC_PURGE_DELAY=30000`, on every other rpc node in one run | Those nodes spent under 3% of a core clearing fresh pages, and the others 13 to 31%. Their lag peaked at 0.7 s against 1.2 s. |
| An index map for the draft's cache, to keep hot entries together | **Removed.** Its two dependent misses took 24% of the thread, against 17%. The machines were slowing at the time, so this is weak evidence. |
| An rpc node's table of open transactions, updated by several threads | Kept. It takes about a tenth off the driver's profile. No end-to-end gain was shown. |

Reading ahead had been [tried and removed](execution-speed.md) because it raised total CPU. Lookups that descend together
and batched hashes are what changed that.

## The machines moved more than the code

Within 20 minutes of the 70,000 run, the same machines carried 56,000 and then 40,000. Verifiers, whose code had not changed
in any way that a live run reaches, went from 75 to 82 to 94 µs a transaction, and idle provers' CPU rose too. The provider was out of capacity
at the time, so the likely cause is neighbours sharing caches and memory. The older binary was not run again beside
the newer, so a regression is not ruled out. Compare only runs that alternate.

## What is next (argued, not built)

Keccak calls on the chain thread suggest that each transaction is executed two to three times. At 1% bad legs nearly every round
of holds brings a denial, which rewinds all that was executed during the round trip. That is a third to a half of the thread, and it grows when
Harrowgate is slow, just when there is least time. Either keep each transaction's reads and redo only those that changed, or
ask about a direct gateway call before executing it. After that, execute the next block on the unsealed one, so that the seal leaves the thread.

The second of those was built as [pacing](pacing-the-draft.md), and [rehearsal](rehearsing-transactions.md) followed.

## The runs behind this entry

Each of 5 ledgers, 5 logs, 2 builders, 3 verifiers and 6 rpc nodes had an 8-core machine. Waits are the worst window's p99 above the floor.

| Offered | Confirmers | For | Commit | Result |
| --- | --- | --- | --- | --- |
| 70,000 | 3 | 100 s | `172f33f` | +0.78 s |
| 80,000 | 3 | 60 s | `172f33f` | 77,200 finalized a second, and 3% `busy` |
| 45,000, then 50,000 | 3 | 300 s each | `63802c3` | +3.6 s and +3.2 s, with 5% and 3% `busy` |
| 100,000 | 3 | 20 s | `63802c3` | 55,600 finalized a second, and the rest `busy` |
| 40,000, then 50,000 | 40, on 33 machines | 50 s each | `63802c3` | +0.56 s and +0.98 s |
