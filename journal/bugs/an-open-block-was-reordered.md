# A block that was lost before its seal was reordered

- **Topic:** Wallets
- **Overturned by:** In part: [an-order-that-did-not-fit](an-order-that-did-not-fit.md) and [lost-results-waited-for-a-verifier](lost-results-waited-for-a-verifier.md)

**Found by** a model that tried to break [the first fix for the order](a-rebuilt-block-reordered-senders.md). That fix's author had already noted a second gap, a builder's false report, and had written it into the manual as a limit.

**How it showed.** Two wallets drew on the last of one allocation, in the block that was open when a freeze came. The first was told `success`. In the end the second was paid, and the first refused. Under load every loss has such a block.

**Cause.** A block reported its order only in its last entry, and Harrowgate cut the list at the moment of the loss. So it had nothing for the open block, and could not know whether anybody had checked the other reports.

**Fix,** in protocol version 5. A loss has two steps. Harrowgate ends the holds and adds an entry that answers no question, so every node stops at the same point. A verifier that has executed up to there sends the open block's order, and Harrowgate then cuts the list.
If the verifier meets a false entry first, only the reports before that one count. The mark is an ordinary entry, so it needed no new feed and no new stored state.
Harrowgate also opens no block whose order might not fit beside those in flight, where it used to drop the newest.

**Designs that were argued and dropped.**

| Design | Why not |
| --- | --- |
| Let each question about legs carry the order so far. | Payments after the last leg would have none, and on a quiet chain that is the whole block. |
| Run all of the open block on arrival, whatever the budgets say. | Calls that had been deferred would jump ahead, and a flood would get 16 s of work at every loss. |
| Show no result until its order is on the list. | Every early result would wait for Harrowgate, and the pending state would still show the order. |
| Let a builder send the order after the cut. | A restarted builder has none, and it would still be a builder's word. |

**Mistakes on the way.** Harrowgate told whether a late proof had emptied the list by the list's epoch, which now rises later. A hostile builder could thus have voided proof after proof again, and an old scenario caught it.
An empty open block asks no last question, so nodes sealed it and ordered a proof for nothing. Two scenarios that count discarded blocks caught that, and the last lost block is now never sealed.
With 128 blocks in flight no node asks the next question at all, which would have stopped the chain for good. That was seen while reading, and has a test.

**Tests.** `a_call_keeps_its_place_in_a_block_that_was_not_yet_sealed` was expected to fail, and passes. Beside it are `a_rebuild_does_not_follow_a_builders_false_order` and `blocks_are_rebuilt_when_as_many_are_lost_as_can_be_in_flight`.
Every run of the simulation now checks the open block's order too, and no longer excuses a loss that involves a liar.

**What it costs.** A rebuild starts when a verifier reaches the next question, which on a chain with few legs is up to one block interval later. Lost blocks keep their statuses until then. While every verifier is down, no block opens after a loss.
The page's test of a freeze waited for the rewind with the verifiers paused, and failed for that. It now resumes them first.

**What is left.** A lying verifier can give a false order for the open block, as it could already discard any by objecting. Repeated losses of over two million items between them keep only the oldest.
