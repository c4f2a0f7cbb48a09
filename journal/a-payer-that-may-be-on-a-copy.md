# A payer that may be on a copy

- **Topic:** Wallets and the public ports
- **Summary:** A new `Payer` bounds the nonces of the attempts that its store may lack, and trusts the store once its own attempts have finally taken all below that.

**Problem.** With `firstNonce`, an old copy of a store must pay nothing twice. Three fixes had each closed one case, and a tester had found another after each. The seeded search could not help, since it ran only the state machine, with one store.

## The search came first

`tests/clients/failovers.ts` runs whole payers in virtual time, against a model of one wallet's nonces. They crash, and fail over to copies three times. Sends are delayed, blocks are lost, the log stalls, and recoveries lose open transactions.

Our first version found the known bug in 1 of 500 seeds, and no wrong verdict, because its faults seldom met. Stopping a host just when a send is delayed gave 6 double payments and 13 wrong verdicts in 1,000 seeds.
Even then, 9 of 19 planted mistakes survived 1,000 seeds. It took refusing or losing the open transactions at that same moment, and delaying a send until just before its limit.

## What can go wrong

An **unseen attempt** is one that the old payer signed after the copy was made. Reading the code with that in mind gave more cases than the testers had:

| Case | Found by |
| --- | --- |
| The copy signs behind its own open payment. That is refused, and an unseen attempt takes its nonce. | A tester |
| A recovery frees a nonce with no refusal, so nothing shows that an unseen attempt lies past it. | Reading |
| The copy says `not paid`, and an unseen attempt then pays. | Reading |
| The copy has the last nonce's attempt, but that had outlived a refusal, and an unseen payment took the nonce before it. Waiting does not help. | Reading |
| A queued attempt outlives its 30 s, since an outage of the log times nothing out. So the manual's wait of 90 s was not enough either. | Reading |
| The count of refusals stops at its cap, so a saved wait is taken for a later refusal's. | A tester's lead |
| A folder's copy was cut short, and lacks a random part of its files. | A tester |

## The rule

A payer first finds a **bound**: a nonce at which, and past which, no unseen attempt can run. An attempt has its nonce from a fill, so the bound is one past the next nonce, unless a refusal or a recovery has freed that. Then it takes `acceptWithinMs`, and a fill which shows that nothing is queued or provisional.
The store is **whole** once its own attempts have finally taken every nonce below the bound. Until then the payer signs only for the last of those, and withholds `not paid`.

Each nonce's record names the nonce below which all were known to be final and the store's own, and the folder in which that was so. A start checks from there, or from `firstNonce` in another folder.

| Other option | Why not |
| --- | --- |
| Always wait `acceptWithinMs` at a start | It is the simplest. But a program that starts anew for each short call would never pay, and every restart would cost a minute in place of a proof. |
| Sign past the first nonce only once that is final, and nothing else | It mends only the first case above. |
| Say `not paid` at once on the true store | Nothing tells it from a copy that was made just before the old payer signed. The two look the same until the unseen send arrives. |
| Spend the nonce on an empty payment, in place of withholding `not paid` | It takes a proof and not a minute, but costs a fee that nobody asked for, and fails for a wallet that has no coin. |
| Have every payer stop behind a refused nonce until that is final | It would slow payers that have run for days, and attempts that were signed before the refusal get round it. |
| Check every nonce at every start | A start would take longer with each payment ever made. |
| Keep a folder's records in one file, so that a copy is always a prefix | It changes the format, and needs a lock that two languages share. |

## What it costs

All of this applies only with `firstNonce`.

- A payer's second payment waits until its first is final.
- A `not paid` before any payment is final waits until `acceptWithinMs` after the start. In a stall it waits for the refusal's block, even if the payment has `expired`. A later program's first look at that verdict waits too, for up to a proof on a busy wallet.
- A start on a freed nonce waits for the refusal to be final, and for 60 s in place of 90. The first start after a recovery waits 60 s.
- Each payment has one more call, for the final nonce, and one more read of the store.
- A fill costs the node one more lookup, and each sender with tombstones has 4 more bytes.

## What is left

- **A copy that lacks a `not paid` may pay that ID,** since that verdict spends no nonce. This is an open bug, with a test in `tests/known-issues/payers.test.ts`.
  We first called it impossible to mend. A second reader showed that it is not: a payer could spend a nonce on an empty payment before it says `not paid`, and a copy would then be behind.
  We have not built that. Each failure would cost a fee and a proof, and a wallet with no coin, or a chain in a stall, would give no verdict.
- The old payer must have stopped, the clocks must agree, and the nodes must give `gap`, which those of earlier releases do not.
- A restore that undoes final payments voids what the records say was final, as it does the saved verdicts. The search has no such restore.
- The search does not catch a mistake in three guards: two for holes among one ID's records, which `stores.test.ts` has, and counting an attempt's time from its fill, which has no test.
