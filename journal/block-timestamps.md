# A block's time comes from its end

- **Topic:** The chain's rules
- **Summary:** A block's time comes from its end, and every interval has a block.

This replaces the timestamp and the rule against empty blocks in [the first rules](block-rules.md).

**Problem.** Version 1 dated a block by its first included transaction. When provers were short a block stayed open, and `block.timestamp` was up to 21 s before
the send: about half of the permits that had expired 5 s before they were signed succeeded. An idle chain had no blocks, so its time stopped, a time lock never opened in an estimate, and
control records could fill the log's backlog for good. With 1 s blocks, two neighbours could share a second, which other Ethereum clients reject.

A transaction executes as it arrives, so the timestamp must be known before the block ends. A model compared three rules with proofs of 5 to 20 s:

| Rule | With 1 prover: how stale, how far ahead, p99 to final | With 4 | With 12 |
| --- | --- | --- | --- |
| The first transaction's time | 20 s, 0 s, 35.2 s | 14 s, 0 s, 25.8 s | 2 s, 0 s, 21.3 s |
| A block for each cut, and one proof for several | 2 s, 0 s, 35.2 s | 2 s, 0 s, 25.8 s | 2 s, 0 s, 21.3 s |
| **Name the end in advance, and date the block one interval before it** | 2 s, 18 s, 35.9 s | 2 s, 10 s, 27.1 s | 2 s, 0 s, 21.3 s |

The second has the best numbers, but a proof and a commit are each of one block, and that would change both. The third fits the hold list, which has to name each end anyway.
Its cost is that time can run ahead when provers are short. A deadline then fails early, which its sender can repair, where a stale time let an expired permission through.
A time lock can also open that much early. Release 0.3.0 [took the second rule after all](bugs/time-ahead-when-provers-are-short.md).

## Details

- The timestamp is rounded up. Rounded down, an interval of 1.5 s could show a time 2 s old.
- A block ends before the first record past its end, not after a cut. That rule needs only timestamps, and a long block skips cuts with no special case. The cost is that the record
  which ends a block lies outside it. `derive` checks that record when it has it, and a verifier always has.
- A block always takes its first record, so no answer can make a chain of blocks that consume no log.
- Full blocks can be many in one interval, and each takes a second of its own. So under overload time runs ahead, and the builder has to hold it back.
- Every kind of record now moves the clock. In version 1 a control record did nothing at all, so that the many repeats of proposals could not change a block. Those have left the log.
