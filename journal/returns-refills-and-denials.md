# Returns, refills and refused draws

- **Topic:** Legs and the hold list
- **Summary:** A return is a linked deposit, a refill is the repayment put back, and refused draws are counted at the commit.

**The problem.** A model that tried 0.3.0 as a bank returned one payment twice, and the payer's bank saw neither return. No bank heard of a refused draw. A watcher that topped an allocation up from its updates first acted after 16.5 s, and 5 of 30 draws were refused; once the allocation was empty, its drawers needed a new ID.

The options were compared by argument, and only those in bold were built.

## Refills

| Option | Result |
| --- | --- |
| Top up to a level from free cash, after each block | It can fail for funds, needs a stored level, and the allocation is `spent` before the block ends. |
| Top up when a hold would not fit | Builders would have to copy every bank's free cash to predict it. |
| **Put back what the backing account has just repaid** | It cannot fail, and needs one flag. A builder's copy of the amount does not even change. |

The amount then limits what is in flight, so it must cover a finality time's payments. The refill is an update of its own, so that `settled` keeps its meaning for programs that add up balances.

The stored allocation is frozen, and only its drawer is an enum that can grow. So the flag lies there, and so does the one that says that a deposit has a reference. Without that one, a commit would read a row for every claim.

## Returns

The machine never reads the archive, where an old withdrawal's sender and amount are. So the replica that takes the call looks them up. A forced recovery could undo that withdrawal while the command is on its way, and settle its ID again with other terms. So the command names the block's hash.

A return can be cancelled. Otherwise one for a contract that cannot claim would tie up the cash, and keep its bank from ever retiring.

## Refused draws

| Option | Result |
| --- | --- |
| Tell banks when the entry is listed | It is a finality time sooner, but a freeze or an objection can take it back, and updates are final. |
| An update for each refusal | Refusals are free, and updates are kept for ever. |
| **At the commit, one for each allocation and reason, up to a bound, and one that counts the rest** | 1,000 refusals over 40 allocations gave each bank 17 updates, whose counts add up to 1,000. |

A stranger who knows many of a bank's allocations can push a real refusal into the rest. The update carries the allocation's `state` and `remaining` like any other, because programs for 0.3.0 expect those beside an `id`.
