# The checker's excuses excused too much

- **Topic:** Testing
- **Summary:** The independent check excuses a changed answer only by a loss that Harrowgate has published, and that had a cause.

**Problem.** A lost block lets a provisional answer change, so the [independent check](independent-check.md) must know which blocks were lost. It guessed, from freezes and from statuses that nodes took back.
A model that triaged the open bugs showed that the guess erred both ways. It [saw only blocks that had been `proposed`](bugs/the-checker-dated-a-loss-too-early.md), so it failed a correct run in which a freeze lost only the open block.
And any freeze excused any change in flight, even one that had cost no block. That model listed five more exceptions that nearly always held.

| Option | Result |
| --- | --- |
| Also date the open block, from results that are taken back | Not built. A node that nobody polls leaves no trace, and a wrong take-back would be its own excuse. |
| Let every freeze excuse every block that had opened | Kept for chains before protocol version 6. It never fails falsely, but on one record 1,646 early results had to stand, against the old guess's 1,725. |
| **Harrowgate publishes each loss, with its first and last block** | Chosen. The product could then excuse itself, so two new checks bind it: each loss must match a freeze or a lapse, and each block that was shown and never committed must lie in a loss. |

A loss excuses a transaction only if no earlier block decided it, and it was sent before the last lost block ended. No node's timing enters into that, so a slow node cannot fail it.

These figures are from one record of CI's longest run, with 57,397 calls and 20 losses, which both versions pass:

| Exception | Before | Now |
| --- | --- | --- |
| A freeze excuses a changed answer. | 1,542 of 6,439 `refusing` replies had to stand, and 1,706 of 3,941 early results. | 1,873 and 1,939 |
| Any later refusal of the sender exempts a transaction from a lost block's order. | 229 of 731 transactions in lost blocks were held to it. | All 385 that ran. Only a transaction's own refusal exempts it. |
| `nonce_used`, `nonce_gap` and `insufficient_funds` need no cause to hide a pending nonce. | Always taken on trust | They need a rival in the same loss, a nonce that came later, or too little coin before the first lost block. |
| In a blind spell, any earlier rival may have held a nonce. | 1,556 transactions | 175, whose rival lay in the same loss |
| A lost block's holds may be 10,000 times what was asked. | That factor | At most what the open transactions asked of that allocation |
| A node may accept a send that its sender cannot afford, if any other transaction is open. | True at 150 of 150 sampled sends | True at 72 |

We also dropped the exception that banks need not hear of a draw that is refused as `already_settled`. They do hear.

**The last row took three tries.** First we asked whether some transaction was open that the node had not yet shown to have run, and then whether one was that had come after the last which it had shown. Both still held at 150 of 150 sends,
since under load one is always in flight. Reading the node showed that it accepts such a send only once execution has stood still for 1 s, or if the sender has a deferred call. The manual now says so, and a node that has just run a new transaction must reject the send.
At a front the old rule remains, since its two calls may reach different nodes.

**No tightened check failed on the product.** The risk of a tighter excuse is a false alarm, so we also asked the new rule about every refusal that was taken back in three records, and not only about those that hid a nonce. It explained all 514.

**Tests.** `test_excuses.py` has, for each excuse, small true records and near misses. The old checker passes 14 of the false ones, and fails two true ones, in which only the open block is lost. It replaces `test_rebuilds.py`, whose cases were about the guess.
