# A client's verdict never changes

- **Topic:** Wallets and the public ports
- **Summary:** `settle` and `pay` are one pure state machine in each language, which ends only on what can never change.

Two models that tested the packages on real processes showed eleven ways in which `settle` or `pay` misled its caller, most with no fault at all. The earlier fixes had each added a flag: `isResumed`, a set of unanswered hashes, `wasFound`, `isAccepted`, and a second send in the `Payer`.
Each flag was a guess at whether another copy of the bytes existed. A queue that delivers a job twice, a browser and a second process all make copies that no flag can know of.

## The rule

Assume that a copy always exists. Then only these end an attempt: a final status, an expiry, and a rejection that lasts. `machine.ts` and `machine.py` have that as `step(state, event)`, with the `Payer`'s list of records, and no clock, socket or store.
`verdicts.ts` and `verdicts.py` make one request for each step, under one deadline.

| Choice | Options | Chosen, and why |
| --- | --- | --- |
| The first step | Look, or send | Send. A look at a new hash costs a round trip, and may search the archive. A failed send is followed by a look, so a node that sheds still gives the verdict. |
| After a failed look | Look again, or send | Send, unless the bytes are known to be accepted. A node that cannot search its past never says `null`, so looking again would never send. Resending accepted bytes would load a chain in its outage. |
| Telling bytes that were never accepted from an expired copy | A `null` status, a new field, or the rejection's words | The words, which older nodes also give and the API now documents. `null` may never come, and a field would change a message between nodes. |
| An attempt that expired unsent | End the ID, or sign again | Sign again, unless nodes turned it away for its own fault. If this very call signed it, say `unknown` and name the clock, so that a slow clock adds one record a call, and not eight. |
| Bytes with no ID | Refuse them in `settle`, or add the ID wherever a limit is added | Add it, in `acceptBefore` too. Refusing would strand the bytes that programs have saved, or need another flag. It was [later done too](bugs/settle-called-two-payments-with-no-id-paid.md). |
| A request's ID | Text, or a number | A random number of 52 bits. A node knows viem by its numbers, and holds some calls for its sake. |

## The store

A store is made by `createStore`, which adds one record: the wallet's address, with the chain's genesis hash. It fails if that exists, so that no program calls it at each start.

- **Making it implicitly for a wallet whose nonce is 0** would have kept every old program working on a new store. But a first payment that is refused, or still on its way, leaves the nonce at 0, and would be paid again after a failed mount.
- **Naming an old store when it is first opened** would tie it for good to a test chain that it met by mistake. So an old store stays unnamed. It is known by having an old record of the wallet, and each old `paid` is looked up on the chain.
- **One wallet for each store** would have refused the old stores that several wallets share.

The first version had the genesis only in that one record, and [a tester paid twice through it](bugs/a-bare-mount-point-became-a-store.md). Every record now has it.

## The search

`tests/clients/search.ts` runs three workers over one wallet and one store, against a model of the chain. Requests and replies are lost, late and repeated, workers crash, clocks are wrong, and recoveries lose open transactions.
20,000 seeds take 3 s, and break no promise. Each of 18 mistakes that the test plants in the source is found, and the Python machine takes the same steps for 500 seeds.

Its first version missed two of those mistakes, which only keep a call from ending. It judged progress by new calls, which start with a send. It now also lets the calls that are under way finish once the faults end.
It leaves out recoveries that undo final blocks, queued nonces, and the code that turns replies into events, which `connection.test.ts` covers.

## What it costs

- A rejection that may pass, such as `insufficient_funds`, is `unknown` until `acceptBefore`, which is 60 s by default. Bytes with no such limit stay `unknown` until they pass or their nonce is spent.
- The ID adds 4,300 gas to each transaction of `kestrelWallet`, `withDeadlines` and `acceptBefore`. `ACCEPT_BEFORE_GAS` has risen to match.
- `acceptBefore` is random, so a program that signs again from saved fields, and not from saved bytes, makes a rival of its own payment.
- A new store needs one call. Each `Payer` reads block 0 once, which an old chain may have only in its archive, so a payer that starts while the archive is away may say `unknown`.
- In a browser, a library's own send that is rejected for a reason that may pass throws `InDoubt`. Two tabs that send the same bytes, with no ID, are both told that they did.

## The payout example keeps its engine

It already ends a payment only on a final receipt, and [on the `Payer`](paying-by-an-id.md#the-payout-example-on-the-payer) it reached 30 payments a second in place of 100. It took the two parts of the rule that it lacked: random IDs for its requests, and the genesis in its file.
