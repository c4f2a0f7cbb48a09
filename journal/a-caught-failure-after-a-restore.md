# A caught failure can become a payment after a restore

- **Topic:** Operating
- **Summary:** A call that succeeded runs again after a restore and may pay where it had not. This stays open, since each remedy would refuse payments that were final.

A restore keeps the refusals, expiries and [reverts](bugs/a-revert-succeeded-after-a-restore.md) of whole transactions, since a wallet pays again after those. But a forwarder, a multicall or an ERC-4337 bundle succeeds although one of its payments has failed.
Its payer may pay again too. After a restore the call runs against another state, and the payment can then be made.

Our first guess was to treat a call with a failed inner frame as a revert. That misses the kind: a contract that tests a balance and returns `false` has no failed frame. To a node, "it did not pay" is only the absence of an effect, and the node cannot know which absence somebody relied on.

| Option | Why not |
| --- | --- |
| List each call that had a failed frame, and refuse it if it succeeds again | It nearly always succeeds again, so this refuses it. One failed operation would void a bundle's 99 final payments, and strand the bundler's later nonces. Probes for an interface fail in ordinary calls too. |
| Refuse it only if it no longer has a failed frame | A call with two failures can lose one. It also makes the count of failed frames a rule, on which the EVM, the learnt paths and the reference must all agree. |
| Record a digest of each call's effects, and refuse the call if they differ | This is the only complete remedy, so the bug is not one that no system can mend. But every token payment is a call. At 30,000 a second the list of 262,144 is full after 9 s, which is less than a restore from the archive may lose. A call that logs the time or a running total would always be refused. |
| Refuse every call of the lost period | It voids all the final payments that the log still has, and needs the same room. |

None was built, so these verdicts come from reading the code. The third needs a record that is as large as the lost blocks, outside the block that lists it.

**What holds.** The gateway settles an ID once. So a withdrawal that is repeated under its first reference, by the same contract, is made once in whichever order the two run. A contract that keeps IDs of its own gives the same for other payments.

**Tests.** `a_call_that_had_caught_an_inner_failure_pays_nobody_after_a_restore` is expected to fail. `a_caught_payment_that_was_repeated_under_its_id_is_made_once_after_a_restore` has the same steps with one reference.
