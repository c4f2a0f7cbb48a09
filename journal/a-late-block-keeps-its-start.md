# A late block keeps its start

- **Topic:** Legs and the hold list
- **Summary:** A block that opens late gives up most of its grace if it then refuses none of its own transactions, so a short stall or a freeze expires nothing.

**Problem.** A block's [cut-off](deadlines.md) is where the mark will be after its proof and a grace, which is a third of the slack. A block that opened late got the whole grace too.
So [a stall of the builders was free only up to two thirds of the slack](bugs/a-short-stall-expired-payments.md), though the manual gave the whole of it.

## The rule

If a late block's first record still has time for a proof and half an interval, its cut-off is that record's timestamp. Otherwise it gets the usual cut-off.
The rule is off once a block that had ended has missed, until one commits on time.

| Option | Verdict |
| --- | --- |
| Correct the manual's table | It is a weaker promise, and the payments did have time. |
| Less grace for every late block | Argued. After a long stall some transaction is always on the brink, so the block would miss, and take a proof's time of fresh payments with it. |
| **Less grace only if that saves the whole block** | Chosen. A longer stall behaves as before. The cut-off is then a constant, so builders predict it. |
| Leave the rule on after a miss | Argued. One of the rebuilt blocks always starts within the band, while followers execute all that was in flight again. A busy chain would miss twice. |
| Turn it off after any miss | Argued. An open block's cut-off stands for its age, so with 5 s proofs and 20 s to settle it misses after 9.3 s, with no payment late. The stall would be free for 9 s of 13. |
| Turn it off once the mark has passed the head's end | It was written first, but Harrowgate does not keep that time. |

## What it costs

A late block must now be executed and proved within a margin of between half an interval and the usual grace. If it is not, it misses, and the stall costs what a longer one would.
So on a chain whose execution is busy, a stall in the last third of the slack can expire more than it did. By arithmetic, with 15 s proofs and 40 s to settle, a stall of 21 s needs execution to be under a fifth busy. The reference load takes about 1%.

Half an interval was too little for short blocks. A model that tested the rule had blocks of 500 ms and a round trip of 400 ms. A stall just within the slack then missed, and expired 159 to 213 payments where the old rule expired 23 to 30. So the margin is at least 1 s.

A stall of the builders in the slack's last half interval can still expire payments, if it began at the end of a block. So can any other stall there, by its round trips. No block can do without that time, so the manual now gives the slack less half an interval.
