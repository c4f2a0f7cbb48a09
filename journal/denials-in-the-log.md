# Execute first, and put denials in the log

- **Topic:** Legs and the hold list
- **Summary:** Execute as if every leg were held, and rewind when a denial arrives in the log.
- **Overturned by:** [hold-list](hold-list.md)

## The problem

Whether a transaction with a leg is included depends on Harrowgate's answer, and every later
transaction may depend on that one. The targets pull two ways: a bad leg must show as `refusing` at
an rpc node within 250 ms, and execution must stream at 50,000 tx/s with 4,000 legs a second, so it
cannot stop for a round trip of a few milliseconds at each leg.

## Options

These were argued, not built.

| Option | Why not |
| --- | --- |
| Stop at each leg and ask. | At 3 to 5 ms a round trip, 200 to 300 legs a second. |
| Read legs from calldata and ask ahead of execution. | Contracts make legs too, so the slow path above stays, for anyone to trigger. It also holds cash for transactions that never run. |
| Execute a chunk, ask, and redo the chunk if anything was denied. | Simple, but only the builder learns anything before the cut. An rpc node would say `refusing` up to 2 s late. |
| Broadcast denials on Harrowgate's feed. | It needs a second numbered stream to resume from, and two followers would see a denial and a proposal in different orders. |
| **Execute as if every leg is held; the builder appends each denial to the log; every draft rewinds.** | Chosen. |

## Why

One mechanism serves four needs. Builders stream. rpc nodes run the same draft, so they have
`refusing`, pending nonces and pending state for free. A freeze is the same message with a longer
rewind. And the preferred branch is a function of the log and the commits alone, so builders agree
without talking to each other.

The price is executing twice whatever arrived between a bad leg and its denial.

## What it forced

- **A denial names a transaction and a digest of its legs**, not the legs alone. Keyed by terms only, a
  wallet that retried the same withdrawal after the recipient accepted would get the old denial. Keyed
  by hash only, a builder could get a denial for made-up legs and drop an innocent transaction.
- **Rewinds must not flap.** A rewind undoes provisional refusals that come straight back. They wait in
  a side table until the draft has caught up, and wallets hear only the difference.
- **A doomed block can still commit**, from a delayed submission after an unfreeze. A follower that
  dropped it derives it again from the commit, but has lost its children, while one that restarted in
  between still has them. I first thought that followers always agree on the tree; they agree only for
  the same head. So a builder that hears "unknown block" from a verifier for 2 s proposes its branch again.
  That one rule also repairs anything lost to the tree's bounds.
- **The leg policy became a rule of the chain.** A block is a range of the log, so a builder cannot leave
  a leg out without a signed denial. The `budget` and `rebuild` policies therefore live in Harrowgate, and
  the builder has no code for them.

The gateway's running hash covers every leg since genesis, rather than one block's. It takes one storage
slot for ever, and a block with no legs needs no special case: the proven value is the one that Harrowgate has.
