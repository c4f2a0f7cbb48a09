# Two equal payments must not both succeed

- **Topic:** Wallets and the public ports
- **Summary:** A repeat gets `already known` at any age, and only a client that keeps resending gets the hash.

**Problem.** Two equal payments that are signed with one nonce are the same bytes, and only one is made. Release 0.3.0 [failed the second](repeated-sends.md) only within 500 ms of the first.
A wallet that reads its nonce at `latest` has the same nonce for 17 s, so it saw two successes.

We had [argued](bugs/three-limits-of-a-wallets-answers.md) that no fix exists while a resend must get the hash: whenever the retrying program gets it, the paying wallet could ask too.
That argument compares only single requests. **The two have different pasts.** A retrying program has already been told `already known`, and has asked again. viem and ethers report the error and stop.

| Option | Result |
| --- | --- |
| `already known` with a code of its own, as geth has | Not built. The manual says that every error but -32010 means "not accepted", so a program that lost a reply could pay again. |
| `already known` with -32010, for ever | Built, in commit `a1aa53a4`. The manual says that any -32010 may be treated as a doubt. A loop that does so was still resending a finalized payment when the test gave up after 120 s. |
| The error until the transaction is final, or for some time after | Not built. It only moves the line, and on a development chain the line is a second away. |
| Give the hash to a resend if the first send was answered `in doubt` | Not built. A reply that a proxy loses looks delivered to the node, so that program would still loop. |
| **The error at any age, and the hash only to a client that keeps resending a finalized transaction** | Chosen. The same test passes in 6 s. On 0.3.0 it fails because the second payment succeeds. |

A client must have been told five times, at least a second apart, since the transaction became final. The spacing makes a burst of equal payments count once. The count is kept for each client address, so a stranger who replays the bytes cannot use up a wallet's errors.
Five is a judgement: a higher number protects only a wallet that ignores more errors, and slows every retry loop. Nothing counts before finality, because until then a correct read of the nonce can still give the old one.

**The bound, and why one must remain.** The second payment always fails, however late it comes, and so do the third to the sixth. A seventh can succeed. No node can do better than some such number while retry loops end.
Suppose that a loop whose first reply was lost gets the hash at its Nth send. A wallet that makes N equal payments at the same moments, and ignores the errors, sends the same requests, so it gets the same answers.
Only the hash can safely end that loop, since it takes any error but -32010 for "not accepted".

**Cost.** A program that takes `already known` for a doubt used to be done 500 ms after a lost reply. It now resends until the payment is final and for 5 s more, and behind a balancer one node must see six of its sends.
If it gives up sooner, it is left in doubt, which is safe. A program that reads the message, as the manual's table says to, is done at once. Wallets that share an address share a count, but only for the same bytes.

**Tests.** `of_two_equal_payments_only_one_succeeds_however_late_the_second_arrives`, `a_program_that_takes_already_known_for_a_doubt_gets_the_hash_once_its_payment_is_final`,
`each_hash_takes_five_spaced_errors_to_the_same_client` for the bound, and `tests/clients/nonces.test.ts` with viem.

**Second reading.** [A model that wrote none of the changes](second-reading-of-changed-tests.md#the-arguments) confirmed the argument, and that the break could not be avoided. The bound counts sends, so the first payment's own resends can use up the five errors. A loop over 65,536 or more transactions at one node never gets a hash, since the counts are dropped.
