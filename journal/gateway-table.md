# The gateway remembers 65,536 IDs

- **Topic:** Legs and the hold list
- **Summary:** The gateway remembers 65,536 IDs, and Harrowgate denies any older repeat.

**Problem.** Version 1's gateway kept every ID in a map, which cost each follower about 150 bytes a leg for ever: 1.6 GB a day at 120 legs a second. With the
hold list, Harrowgate denies any repeat before the proof, so the gateway need not remember at all. It still should catch a recent repeat, because a revert is what
wallets and contracts already expect.

Two limits shaped it. Transactions in flight at the upgrade carry exact gas estimates, so `withdraw` and `claim` may cost no more than before. And nothing but a
transaction may change the gateway's storage afterwards, or blocks stop being valid Ethereum.

| Option | Problem |
| --- | --- |
| Clear the map every so many blocks | A write that no other implementation makes. |
| A ring of IDs beside the map, where each leg deletes the oldest | Three more slots touched, so at least 10,000 gas more before refunds (argued). |
| Remember for as many blocks as can be in flight | Needed only without the hold list. A model of that design lost a proved block unless the window was longer than the pipeline, and always when an upgrade cleared the map. |
| Remember nothing | The cheapest, but a repeat would never revert, and an estimate would not show it. |
| **A fixed table, indexed by the ID's last 16 bits** | Chosen. One slot for each leg, as before, and at most about 10 MB. |

At 120 legs a second an ID stays for nine minutes on average, and anybody can evict one by trying about 65,536 references. Neither matters to safety.

`used(id)` returns true or reverts. In the model, every window made it false for some settled ID, and an escrow that believed that would refund cash that had left.

## Gas

Three more functions make the dispatch longer. To pay for it, names are checked a word at a time instead of a byte at a time, and the running hash is built without
allocating. The least gas limit that works, in an empty slot:

| Call | Version 1 | Version 2 |
| --- | --- | --- |
| `withdraw`, a name of 1 character | 54,016 | 53,890 |
| 7 characters | 54,886 | 53,962 |
| 64 characters | 63,553 | 55,182 |
| `claim` | 60,639 | 60,364 |

A test compares every length of name. Another tries every byte value at the edges of each word, since that check is the only clever code in the contract.

## What we missed at first

A filled slot costs 17,100 gas less to write than an empty one. We reasoned that this only ever makes a call cheaper, since a slot never empties. That is true of a fixed
ID. But a contract that numbers its withdrawals gives a leg one ID in the estimate and another when it runs, so it could be estimated in a filled slot and run out of gas
in an empty one. A test showed it.

| Fix | Problem |
| --- | --- |
| Fill the table in genesis and at the upgrade | Every test chain, snapshot and outside check starts with 65,536 slots. |
| Burn the difference in the contract | Everybody pays for ever, and the burnt gas counts as heavy. |
| **Add the difference to an estimate, for each leg in a filled slot** | Chosen. Unused gas costs nothing. A tool that simulates for itself needs its own margin. |

## Smaller choices

- `claimFor` refuses a wallet with code, which might not expect the cash, and whose code would run on a stranger's gas. Its leg names the wallet, which is what Harrowgate checks. So a second
  event names the caller, or a refusal would blame the wallet for a stranger's false claim.
- Details go in a second event, so that `Withdrawal` keeps its signature and existing indexers see every withdrawal. They are ASCII because checking UTF-8 on chain is dear, and a leg that no node could decode would stop the chain.
