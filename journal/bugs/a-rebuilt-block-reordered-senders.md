# A rebuilt block reordered senders

- **Topic:** Rules of the chain

**Found by** the independent check, under a crowd of 25,000 wallets. That check was then loosened, and the promise was given an exception. A model that tested the project's own arguments from outside later showed it with five transactions and no new denial, and showed that it changes who is paid.

**How it showed.** Two wallets drew on the last of one allocation. A freeze lost their block. In the rebuild an earlier denial was lifted, which made the first wallet's call heavy. It was deferred, the second wallet was paid, and the first went from `success` to `allocation_insufficient`.

**Cause.** Whether a call runs at once is decided from its measured work and from a shared debt. Harrowgate's answers can change both, and a rebuild decided anew.

**Fix,** in protocol version 5. A block's last entry in the hold list reports its order, as exceptions to "each ran as it arrived". When the list is cut back, Harrowgate joins the lost reports, and lists the result in place of the first answer that differs. Execution then runs each transaction at its old place, or refuses it. [The manual](../../docs/chain.md#rebuilt-blocks) has the rules.

No rule gives the same order, no new refusal and a bound on others' delay, since a changed answer can make ten thousand light calls take half a second each. Delay gives way first, up to one block's work. After that, heavy calls are refused with `too_heavy_to_rebuild`.

**Designs that were argued and dropped.**

| Design | Why not |
| --- | --- |
| Defer by the gas limit, which no answer changes. | At the worst rate for gas, a token transfer would count as heavy. A retry that fills a refused nonce would still move its sender's later transactions. |
| Let the builder supply the lost order. | Nobody could check it, and a restarted builder does not have it. |
| Report a block's order when its child opens. | A builder may hold the child back for seconds, so the newest sealed block would often have no report. |
| Report nothing if all ran on arrival. | Harrowgate could not tell such a block from one that was never sealed, whose early nonces it would then have refused. |
| Give each rebuilt block its own part of the order. | It costs a round trip for each block, and a block that fills up sooner must still pass places to its child. |

**A failed attempt.** The first version listed the order at the cut itself, which needs no new state in the ledger. But every rebuilt block then had a new hash, even if no answer had changed, so its proof and confirmations were wasted. Two scenarios of the simulation failed for that. Harrowgate now keeps the hashes of the lost entries that held nothing, which tell it where the list first differs.
The random test also caught derivation missing an order that was listed in place of a block's last entry.

**Where two promises meet.** In a lost block a leg was denied, the wallet's next payment was queued, and a retry filled the nonce. If the rebuild lifts the denial, that payment can keep its lost place or take its place by arrival, but not both.
The independent check failed for this in two runs. The lost order wins, and the check now counts such a payment as ready when the retry was accepted, but only in the block that refuses the retry and has such a place.
Reading those runs showed two real faults too: a transaction that waited for its place held up other senders' released payments, and its own sender's next one waited for a cut.

**Tests.** The two scenarios in `crates/builder/tests/simulation/scenarios/order.rs` failed before the fix, one with a new denial and one with a lifted one. Every run of the simulation now checks each lost order against what commits. `crates/chain/tests/execution/rebuilding.rs` has repeated losses with full blocks, false orders, and the bound on delay. The two loosened checks are as they were before.

**What it costs.**

- A block with transactions is sealed one call to Harrowgate later. Between distant sites that is a round trip and a commit. A rebuild that differs takes one more call.
  On one 32-core machine, three alternating runs of 50 s of the reference load gave a p99 to final of 17.030 to 17.033 s, against 17.028 to 17.034 s for 0.4.0. That build had other fixes too. Distant sites were not measured.
- A rebuild can delay payments by 16 s of work. Deferred calls then wait until that is repaid, which takes about two minutes at the free income, so they can time out.
- After a new denial, the sender's later transactions that had run are refused at once. Before, those past the next cut waited 30 s for a retry.
- The hold list, the manifest and the cross-block state each gain an item.

**What was left,** until [a later fix](an-open-block-was-reordered.md). Harrowgate cannot check a report. If the list is cut back between a false one and the objection to it, the rebuild follows it, for records up to one finality time after the cut. Every transaction still gets an outcome.
Beyond 2,097,152 items, the order of the newest lost blocks is not kept, since a manifest must fit one Raft entry. Blocks that are lost to an objection, as after a forged record, or to a recovery keep no order of their own.
