# The client keeps the bytes and the cursor

- **Topic:** Wallets and the public ports
- **Summary:** Ship transports for viem, ethers and web3.py, since only a client can tell a retry from a second payment or the next poll.

**Problem.** Three bugs [stayed open](bugs/lost-replies-that-no-node-can-mend.md) because no node can mend them: a retry looks like a second payment, and a repeated poll like the next one.
Models that tested stock clients then found two more. One -32002 for a receipt ends a Node.js process that waits with ethers. And the guide told users of web3.py to copy the examples' `send`,
which reported two payments for one in 9 of 50 pairs of threads, since it took every `already known` for success.

**Decision.** Ship [a transport](../docs/wallet-guide.md#client-packages) for each of the three libraries, and move the guide and the examples onto them.

These runs are of release 0.5.0's nodes, with viem 2.58.14 and ethers 6.17.0, once each:

| Fault | Stock clients | With the packages |
| --- | --- | --- |
| A proxy loses every third reply, during 20 payments. | viem threw for 3 and ethers for 3, all made. The watcher saw 13. | None threw, and it saw 20. |
| A balancer gives ethers' read of the head to a node that is cut off. | It threw for a payment that is made. | It gave the hash. |
| A proxy repeats one send. | viem advised the next nonce, and its caller paid 200 for 100. | An error that names the hash, and 100 |
| One of two nodes behind HAProxy is cut off three times. | 6 of 6 services died. | None died, and 219 payments were made. |
| Two threads make equal payments with the examples, 25 times. | | No pair was reported twice. |

## Options

| Option | Result |
| --- | --- |
| Decline `eth_newFilter`, so that libraries fall back to their own cursors | viem's watcher saw 20 of 20, but both libraries still threw for 3 sends. **ethers' fallback is wrong even with no fault:** with 2 s blocks it gave 30 events for 20 transfers, since it searches for each new block at once, from the same cursor. We had only read that code, and taken it to be sound. |
| A sketch of 47 lines that gives the hash for any `already known`, unless its caller has given it the same bytes before | Nothing threw in the first row's run. But two processes with equal bytes both succeed with no fault at all, which is the examples' bug again. It also retried for ever. |
| **The hash only after the call's own attempt that may have run, and only to one caller** | Chosen for the libraries' own sends. Behind a proxy that repeats requests, such a send fails with `AlreadyAccepted`, which is true and has the hash. |
| **`deliver`, for bytes with an ID of their own** | Chosen beside it, for the guide and the examples. With unique bytes any copy is this payment, so neither a proxy nor a crash matters. |
| Have the transport add the ID | Not possible: it sees only signed bytes. |

## What was harder than it looked

- **Retrying does not save an ethers process.** Any bounded retry ends in an error, and ethers leaves that uncaught in five places: the polls for a receipt and for `finalized`, `confirmations()` inside `wait()`,
  the start of `waitForTransaction`, and the removal of a filter. The provider replaces each. Overriding `wait` would not do, since a contract's response is built anew from the stock class.
- **A stale reply cannot always be repeated.** While Harrowgate is away every reply is stale, and a status must still say `unknown`. A receipt is final whatever its mark. So those pass, and only `null` is repeated.
- **An attempt that was shed is no resend.** If `overloaded` counted as one, two wallets with equal bytes would both succeed in any overload.
- **viem reads the error's words.** Our own error must not contain `already known`, or viem turns it into the advice that we set out to remove.
- **Histories cannot be ordered by generation.** We first compared the generation and then the recovery number, since a restore with no witness can lower that number. But going back from a restore lowers the generation.
  So only the recovery number counts, and one that stays lower is an error of its own, which ends even the wait that has no limit.
- **A lost attempt outlives the rejection of a later one.** A model that tested the packages paused a node behind HAProxy. The second attempt got `insufficient_funds` elsewhere, which the package gave as definite, and the first was paid once the wallet had been topped up.
  Only the package knows of such an attempt, so it now remembers the hash, and calls any rejection that may not last a doubt. An attempt that a node answered with `in doubt` needs none of this, since the log rules that copy out.
- **Failing to connect is no attempt.** The same model took the first URL down, and two connections with equal bytes both succeeded.
- **Refusing a stale head skipped events.** A watcher that began in an outage started at the first fresh head, after the backlog had committed: 1 of 5 saw the event, against 5 of 5 stock ones. A stale head is only lower, so a filter takes it.

**Cost.** A filter's poll is two calls where it was one. While Harrowgate is away a payment cannot be prepared, since its nonce and estimate are stale; stock clients go on with those, and so does a connection with `acceptStale`. The logic exists in two languages, so one table of cases drives both.

**Tests.** `tests/clients/connection.test.ts` has that table. `lost-replies.test.ts` and `bad-polls.test.ts` run the real libraries, with the packages and without. `examples.test.ts` has the equal payments, and fails for both examples if the ID is left out.
