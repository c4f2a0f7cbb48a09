# Cuts are a debt, not a timer

- **Topic:** The log and its followers
- **Summary:** The log cuts only while it owes a block, so an idle chain makes none.
- **Overturned by:** [log-without-an-index](log-without-an-index.md), [block-timestamps](block-timestamps.md). Its clock: [group-clock](group-clock.md)

A block ends only at a cut, and some outcomes need a block after the transaction's own: a parked nonce is
refused 30 s later, and released transactions may not fit. An idle chain should still make no blocks. So
when may the log stop cutting? All of this is argued, and pinned by unit tests.

| Rule | What breaks it |
| --- | --- |
| Cut while the last transaction is less than 30 s plus two intervals old. | The log is down for those 34 s. It returns, sees nothing recent, and the parked transaction is open for ever. |
| Also cut while transactions lie past the committed head. | The log hears of the head only with appends, so after the last append it never stops. And a parked transaction lies *before* the head. |
| Keep the debt in the state: cut until a cut has been written past the last timer. | Nothing, for timers. But a full block can use the last cut and still carry released transactions. |
| **That, and a proposal earns one more cut unless its block did nothing and began after every timer.** | Chosen. |

The condition on proposals matters. If every proposal earned a cut, a builder that seals empty blocks would
keep the chain running for ever.

Cuts are stamped with the grid point, and any command writes a due cut before its own records. So a cut's
place does not depend on when the leader's tick lands. A stall gets one cut and not one per missed point,
since they would all be empty.

A stamp that never goes back has a trap: with `max(clock, last stamp)`, one leader whose clock jumps an hour
ahead stops cuts for an hour after it is corrected. The leader's clock therefore runs on from the last stamp
at the normal rate.
