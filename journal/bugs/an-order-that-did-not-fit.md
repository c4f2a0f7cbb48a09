# An order that did not fit was dropped

- **Topic:** Rules of the chain

**Found by** the author of [the first fix for the order](a-rebuilt-block-reordered-senders.md), who left it as a known issue. A model that reviewed the design then saw that the same code took quadratic time.

**How it showed.** One manifest must hold a kept order, so Harrowgate keeps at most 2,097,152 items. After repeated losses under a flood it dropped the newest blocks' orders, and their transactions ran by the usual rules. That can reorder senders, which breaks P7.

**The fix,** in protocol version 6. P7 allows a refusal. So Harrowgate lists the range of the log that the dropped orders covered, as a *forfeit*, and execution refuses each transaction there that has no kept place, with `place_lost`.
The range reaches back to the oldest transaction that a dropped block ran late, which may have been queued by a committed block. It is carried from block to block until nothing in it is queued, and into the next kept order if the rebuild is lost too.

| Design | Why not |
| --- | --- |
| Never let the order overflow. | The head's child must always be able to open, whatever is being kept, and each loss of it can add 524,288 items. |
| Refuse only the transactions that had run. | Listing them takes the room that is missing. |
| List the forfeit as an entry of its own. | Execution goes on between two entries. With the forfeit first it refuses transactions that have places, and with it second it runs some that have none. |
| Add the range to the order's own type. | That type is hashed and stored by position in five places. A new answer and a new form of manifest change no old byte. |

**What it costs.** It also refuses transactions in the range that had not run. A lying verifier that fills the room can have the transactions of lost blocks refused, where it could already give them a false order.

## The quadratic join

To find what fits, Harrowgate joined all the parts, then all but the last, and so on, inside Raft's apply. Each join sorts up to two million items.

A binary search would be wrong. One more part can make a join *smaller*, by covering what an earlier one called unrun, or by showing that the log has lost some records. Old entries must give the same tables, so the answer must be the longest prefix that fits.
A simpler rule under a fork would have left the stall in version 5, and kept two pieces of code.

The new search sorts all items once. Each item counts in the joins of one run of prefixes, so one pass gives every prefix's size. It starts again only where a recovery of the log lies between the parts.
A test compares it with the old search on 5,000 random lists of orders, true and false, at 24 sizes each. In over 100 of them a longer join is smaller. Another gives it 20,000 parts, for which the old search would sort 20 billion items.

**The review's guess was too strong.** It expected any large loss to be slow. But no block opens unless its order fits beside the others, so the search usually fails only for the last few parts. It takes many kept orders in one block, as from many freezes, to make it long. That was argued, and the old stall was not timed.

**Tests.** `what_has_no_room_in_a_kept_order_is_refused_and_not_reordered` loses random blocks four times with little room. `transactions_whose_order_cannot_be_kept_are_refused` does it with the real limit in the simulation.
Its first form found nothing, because no second block opens beside a full order, so both losses must hit one block.
