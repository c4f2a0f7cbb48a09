# `settle` called two payments with no ID paid

- **Topic:** Wallets

**Found by** reading, after [the helpers were given IDs](settle-said-paid-twice-for-one-payment.md).

**How it showed.** A program that signed by itself, with no ID, could give two equal payments the same bytes. One was made, and `settle` said `paid` for both.

**Cause.** `settle` is safe to repeat, so it takes `already known` for its own. Without an ID, a second payment looks just like a repeat.

**Fix.** `settle` throws for bytes with no ID, before it sends anything. The option `isUnique` is for bytes that a program has saved, or knows to be its only such payment. `isResumed` counts as that too, so a program that resumes after the upgrade goes on working.

| Other option | Why not |
| --- | --- |
| Say `paid` only to the call that got the hash | After a lost reply or a crash, nobody would get a verdict. That shows only in a fault, where this fix shows at the first run. |
| The same, but trust a call whose reply was lost | Two connections could then still both be told `paid`. |

**Test.** "`settle` takes no bytes without an ID" in `tests/clients/connection.test.ts`, in both languages.

**Cost.** A program that settles bytes with no ID must add one. The manual's recipes all have one already.
