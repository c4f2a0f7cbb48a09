# Estimates that hold

- **Topic:** Wallets and the public ports
- **Summary:** An estimate applies the chain's own rules, and covers inner calls and the next block.
- **Overturned by:** What it compares: [estimates-with-other-effects](bugs/estimates-with-other-effects.md)

**Problem.** An estimate ran plain EVM rules and took any success for the same outcome. It passed for transactions that admission turned away
(size, price, a fee cap past the balance) or that execution refused (burnt cash). Worse, it gave limits with which a transaction succeeded and did
not do its job: an account contract called a payroll, the payroll ran out of gas, and the caller ignored it.

**The rules are called, not copied.** The estimate encodes the longest transaction that signing could give, and hands it to admission's own check.
Each run goes through `Executed::check`, as execution's does. So a new rule reaches estimates by itself. The price is that a transaction within a
few bytes of the size limit can fail its estimate and still be accepted.

**What counts as the same outcome** in the search for the least gas:

| Option | Verdict |
| --- | --- |
| Success, and the same legs | The old rule. The payroll paid nobody. |
| Add a fixed margin | An inner call at depth n needs (64/63)^n, and a contract may hold back any amount. |
| Identical logs and state | A contract that bills for gas, as an ERC-4337 entry point does, would differ in every run, and always be given the chain's limit. |
| **The same numbers of successful calls, failed calls, logs and changed slots, and the same legs** | It sees a starved call, and a contract that skips work when gas is low. It ignores values. |

If an inner call runs out even with the most gas, there is no good run to compare with. Such a run has spent nearly all its gas, which sets it apart from a
call that was given a small allowance on purpose, and the estimate fails.

**The next block.** A contract whose first call in each block costs more, as a pool that notes the time does, was estimated after that first call and
then ran out of gas in the next block. The search now runs in both blocks and takes the larger. That doubles the runs for anything but a plain payment.
A failure in the next block alone is ignored, or no transaction with a near deadline could be estimated.

**Unsigned authorizations.** Ethereum skips an authorization whose signature is invalid, so the delegate's code never ran in the estimate. The signer
cannot be known, but it is nearly always the account that is called, or the sender, and the nonce tells which. Otherwise the estimate fails, since
no margin can stand for unknown code. A placeholder signature that happens to recover cannot be told from a real one.

**Two things are left unchecked on purpose.** With no price named, gas is free, because wallets estimate "send everything" that way. A spent nonce is
ignored, because the send that follows names it with an error that every client knows.

**A refusal is not a revert.** ethers turns every receipt with status 0 into "execution reverted", and status 0 is what ends its wait, so that stays.
Errors of calls and estimates say "refused, not reverted". `cast run` replayed a refused transaction on its own EVM and reported success. Giving
`null` for the transaction would stop that, but viem's wait can then stall before it asks for the receipt. So the transaction has a `null` block.
