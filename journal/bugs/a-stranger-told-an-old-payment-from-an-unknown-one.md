# With the archive away, a stranger could tell an old payment from an unknown one

- **Topic:** Wallets

**Found by** a model that tested a private chain from outside.

**How it showed.** Another's old hash or withdrawal ID got an error, and an unknown one got `null`. An ID follows from the sender and the reference, so anybody could ask whether an invoice had been paid. Our test also found that a subscription to the old hash ended.

**Cause.** A filter on the node's disk rules an unknown key out, but only the archive can say whose a known one is. The error could also name the block.

**Fix.** A `null` now needs a read of the oldest block that no cache answers, and a history with no gap. Every failed search gets the same message, and a subscription looks again in silence. [The options](../when-a-private-chain-says-null.md) has the others.

**Test.** `with_the_archive_away_anothers_old_payment_is_answered_like_an_unknown_one`.

**Cost.** Once blocks have left the disk, each call or group of statuses that gives a `null` for a hidden or unknown key reads the archive once. While that is away, or a new node still fetches old blocks, only auditors get such a `null`. A wallet's own recent transactions are answered as before.
