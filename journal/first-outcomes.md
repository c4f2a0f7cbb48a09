# One outcome for each hash, with no index in the log

- **Topic:** Wallets and the public ports
- **Summary:** An rpc node reports only a hash's first outcome, with no index in the log.
- **Overturned by:** When it looks a hash up: [history-in-files](history-in-files.md)

**Problem.** The log used to take each hash once, and to say where it was. It now takes any number of copies and keeps no index
(`log-hash-index.md` has what that index cost). Execution skips a copy that is queued or has a tombstone, and refuses one whose nonce is spent.
So a finalized payment can be refused as `nonce_used` in a later block. A wallet that was shown that would pay again. The reasoning here is
argued, and the cases are in `crates/rpc/tests/node/copies.rs` and `backfill.rs`.

## Telling a copy from a new transaction

| Option | Verdict |
| --- | --- |
| Look up every arriving hash in the history | No. That is the log's index again, on every rpc node: 5 to 9 µs for each miss at 50 million hashes, beside 22 to 35 µs for all else that the node does with a transaction. |
| Look up a hash only when a client asks | Right for queries, and not for subscriptions. One subscriber to every transaction would bring back the whole cost, on the thread that publishes. |
| **Ask the head's state first** | Chosen. Every outcome spends the nonce, finds it spent, or leaves a tombstone or a price floor. If none of those holds, the hash has no outcome, and the disk is not touched. |

**The first version of that rule was wrong for forged records.** A broken rpc node can log a finalized hash under another sender, whose nonce is
unspent. Every honest node would then have turned `finalized` back into `accepted`, until a verifier spoke up. Recovering each sender again costs
more than the lookup. So a record from another node is only presumed new, and the first query or push about it makes one lookup. A node's own
records need none.

Two open records that share a hash and differ cannot both be true. Keeping both until a verifier voids one would need a list for each hash.
The node checks the older one's signature at once instead, which costs nothing until somebody forges.

**Closing by outcome leaks.** Entries used to be removed by walking a block's outcomes. A skipped copy has none, and would have counted against
its sender's quota for ever. A block now closes everything in its range of the log that it does not leave queued.

**The history stores repeats, and its index does not.** The manifest's root covers every refusal, so a stored block must keep them all, or no peer
could check it. Blocks arrive out of order during a backfill, so the index keeps each hash's earliest place. Only a refusal needs a read for
that: a transaction that runs can have had no earlier outcome. While old blocks are missing, the three reasons that a copy can get
(`nonce_used`, `price_floor` and `invalid_transaction`) are "cannot tell", and the others are answered.

## Reading before executing

`null`, `busy` and `nonce too low` all claim that the log does not have a hash. The node can now say that only after it has read the log to an
end that the leader has just reported. One such call serves every request that waited for it.

The driver notes nothing while it seals a block, so those answers, and every send's check for a repeat, would have waited for each seal.
A thread in front of the driver now notes arrivals, and gathers them while the driver is busy.

What was lost: a node that cannot read the log used to say `accepted` or `busy` on the word of the log's index. It now says that it cannot tell.

## Waiting for the hold list

A node executes only as far as the list answers, which is usually a few milliseconds short of the log. Answering `pending` reads from there at once
would let an estimate miss the approval that its wallet had just sent. Waiting without limit would stop all reads when Harrowgate or the builders
stop. So a read waits up to 1 s, and not at all once execution has stood still for that long.

Never predicting is also what keeps `refusing` true. When a bad leg and a payment were sent at once with one nonce, 54 of 100 payments
were `refusing` and then finalized on 0.1.0, and none now.

## Checking a backfill

A peer's block is checked against Harrowgate's signed feed of commits. Following parent hashes back from the node's own head would need no feed,
but it fetches newest first, and needs the manifests from the peer too. Two fields of a stored receipt are under no root, its own gas and its first
log's index, so they are recomputed.

Version 1 has no root over refusals. The log shows that a refused transaction exists, and the manifest gives denials, but only execution shows a
`nonce_gap`, or the next nonce. A check that passed false reasons would not be a check, so those blocks are always derived from the log. It costs a
replay from genesis, once, and only on a node that has lost its history.
