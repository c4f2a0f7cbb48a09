# A lost refusal ends when a block includes its transaction

- **Topic:** Wallets and the public ports
- **Summary:** Sealing a block takes back the lost refusals of the transactions that it includes.

**Problem.** The 10,000 seeds were run again after metering, the new executor and background sealing. Only seed 2269 failed, with "included, yet refusing".
The checker was right. A transaction at position 82 had waited for its nonce, and was refused at 116. Fifteen blocks were then lost, and the rebuild included it at 82.
To avoid flapping, a lost refusal was taken back only when execution passed its old place, on the assumption that a transaction's fate is decided at the same place each time.
That is false for one that was queued. Its block was final while the follower had only reached 103, so the transaction was final and `refusing` at once. No block was wrong.

| Option | Outcome |
| --- | --- |
| Take it back when the block is finalized | Satisfies the old check, but the transaction is `proposed` and `refusing` for a whole proof. |
| Take it back as soon as the pending block includes it | Earliest, but needs a cursor into the pending block that follows every rewind. Not built. |
| Take it back at the seal | Chosen. A block derived from its manifest already did this, so both paths share one function. It does nothing unless a refusal has been undone. |

The simulation now checks every proposed block, not only final ones. We expected the 60 quick seeds to catch the old code with that check, and they did not.
So a scenario sets the case up, and the old behaviour is a planted bug.

## What the planted bugs showed

- Merely removing the condition that a block waits for its answers made 59 seeds fail on an integer overflow in the chain, which says nothing about the checker.
  The patch now also counts the predictions as answered, and the same number fail on P6.
- Only one quick seed caught a ledger that compares the length which a call follows, but not the hash. Any new message could take that away, so it has a scenario now.
