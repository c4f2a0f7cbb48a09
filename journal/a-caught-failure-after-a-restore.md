# A caught failure must not become a payment after a restore

- **Topic:** Operating
- **Summary:** A block's record has a digest of each call that could hide a failure. After a restore, a call whose effects would differ fails, and spends its nonce.

## The problem

A restore keeps the refusals, expiries and [reverts](bugs/a-revert-succeeded-after-a-restore.md) of whole transactions, since a wallet pays again after those. But a forwarder, a multicall or an ERC-4337 bundle succeeds although one of its payments has failed.
Its payer may pay again too. After a restore the call runs against another state, and the payment can then be made. A test of real processes showed that.

Our first guess was to treat a call with a failed inner frame as a revert. That misses the kind: a contract that tests a balance and returns `false` has no failed frame. To a node, "it did not pay" is only the absence of an effect, and the node cannot know which absence somebody relied on.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| List each call that had a failed frame, and refuse it if it succeeds again | It nearly always succeeds again, so one failed operation would void a bundle's 99 final payments. Probes for an interface fail in ordinary calls too. |
| Refuse it only if it no longer has a failed frame | A call with two failures can lose one. It also makes the count of failed frames a rule, on which the EVM, the learnt paths and the reference must all agree. |
| Refuse every call of the lost period | It voids all the final calls that the log still has. |
| List a digest of every call's logs | Every token payment is a call. At 30,000 a second the list of 262,144 is full after 9 s. A payment of coin logs nothing, and a call that logs the time would always differ. |
| **List a digest only of calls that could hide a failure, over what a second run should repeat** | **Kept.** |

We first gave the bug up for the fourth row's reasons. What we had missed is that **the record is no rule of the chain.** Only the comparison is, so a node may leave out whatever has plainly been paid.

- **What is left out.** A transaction that ran no code, as its gas shows or, with a memo, its work; a call of the gateway; and a token's `transfer` or `transferFrom` that logged just its `Transfer`. A token that returns `false` logs nothing, and so gets a digest. So does a call with no coin to an account that has no code yet, which a model showed to pay once it had.
- **What the digest covers.** It has a checksum of the accounts whose coin moved, which execution already collects for blocked wallets, and of each amount that its code paid. That fits a receipt's padding. We first left the amounts out, and a model showed a batch that had failed to pay 100 and paid 5 to one payee, and paid the 100 in its second run. It has each event's address and topics. It has the data of a `Transfer` and of the gateway's events, and of any other only which words are zero. So a flag or an amount that was zero counts, and a time or a price of gas does not.
- **Where it goes.** A tag, half of the hash and ten bytes of digest make one entry of the existing list, so no format changed. Refusals get the room first. Calls get what is left, less a quarter of the list, and the oldest blocks' come first, since a grant starts there. A block whose calls do not fit is not granted, and `reopen` names the gap.

## Failing without a refusal

A refusal leaves the nonce free, and so takes the sender's later final payments with it. The transaction must fail instead.

| Option | Verdict |
| --- | --- |
| Raise the nonce outside the EVM | Past state, traces and the index of wallets replay included transactions on plain revm, and each would need the rule. Authorizations would be lost too. |
| Revert the top frame in revm's handler | The same three use other handlers, and learnt paths have none. |
| Run it with too little gas | A payment to an account that has lost its code needs no more than the least. |
| **Run the same transaction as an empty call to the gateway** | **Kept.** That always reverts. No executor changes, and a replay needs only the receipt: if that shows a failure and the run succeeds, it was the stand-in. |

## What it costs

`time_the_record_of_each_kind` timed the record on an rpc node's thread, in one run of the test build on a busy machine.

| Transaction | ns | Bytes in the record |
| --- | --- | --- |
| A payment of coin | 8 | 0 |
| The same with an `acceptBefore` | 315 | 0 |
| A token's transfer | 269 | 0 |
| A withdrawal | 232 | 0 |
| Another call | 769 | 32 |

All but the first must be decoded, which at 150,000 a second is under 5% of one core. Execution gains one addition for each payment, and a look at a map that is empty until a restore.
A replay runs each failed transaction twice.

A final call now fails after a restore if its events would differ, as when a swap follows one that was lost. Such a block is no longer a valid Ethereum block, so an outside EVM needs the receipts to replay it.
The list holds 196,608 calls, which is 33 minutes of lost history at 100 a second.

**What is not compared.** A payment that only changes storage, and logs nothing that differs. Calls that an earlier release recorded, or whose record only a stored block stands in for.
The records of `709bc6a5` lack reverts too, and nothing tells them from new ones. So if the restored head is from before version 7, a review always reads the rpc nodes' stored blocks, which show the reverts. With no such disk those can still succeed.

**Tests.** `repeating` in the tests of execution, and `a_call_that_had_caught_an_inner_failure_pays_nobody_after_a_restore` on real processes, which was an expected failure.
