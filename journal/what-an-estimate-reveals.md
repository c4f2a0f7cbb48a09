# What an estimate may reveal

- **Topic:** Legs and the hold list
- **Summary:** An estimate shows neither a balance nor a freeze, unless the owner opts in.

**Problem.** `eth_estimateGas` asks Harrowgate whether a withdrawal could settle, and needs no token. Bisecting on the amount gave an
allocation's exact balance in 70 calls, and `bank_frozen` told anybody that a bank was frozen. A freeze also showed on Harrowgate's
public port, as a count of calls to `harrowgate_freezeBank` in `/metrics`.

| Option | Verdict |
| --- | --- |
| Answer only the named drawer | Anybody can put any `from` in an estimate. |
| Make no check | Most failures are a mistyped ID or recipient, or a revocation. Those are worth knowing before a send, and are no secret from someone who holds the ID. |
| Give one vague reason for both secrets | Passing or failing is all that bisection needs. |
| Judge truly, and drop the two reasons | It leaks through what the dropped reason hides. See below. |
| **Judge against a view that lacks the secrets** | In it no bank is frozen, and every allocation has enough. |

**Why dropping the reasons fails.** The test stops at the first failure. Ask for the amount to be tried, followed by a leg that is
surely bad. If the allocation has enough, the answer names the second leg. If not, the reason is dropped and the estimate passes. That
is the same oracle. Likewise, an allocation that is not accepted would stop saying so just when a bank is frozen. We built this option
to check the test, which compares every answer to single legs and pairs across ledgers that differ only in a secret, and the test fails on it.

With the view, the answer is a function of what may be known, so neither a reason, nor its order, nor a leg's index can leak. A spent
allocation and one with a waiting reduction both count as having enough, since either would show that a balance is zero.

**Opting in** is for each allocation, with `showFunds`. It shows what is left and the owner's freeze. It does not show the recipient's
freeze, because the owner cannot choose for another bank: it could otherwise open an allocation to each bank and watch them all.

**Metrics.** Labelling the operator's calls only as "operator" would still show when they happen. Taking `/metrics` off the public port
would break whoever scrapes it there. So the operator's changes are not timed at all, and nothing counts why the list was cut back.

**What remains.** A real send is refused with its true reason, as the interface promises, and refusals are public. So a drawer
can try amounts, and with `drawer: any` anybody can. We first wrote that a try which succeeds costs the prober its amount. It need not: a second leg that is surely bad
refuses the transaction for free, and the index of the failed leg says whether the first fitted. Reporting public reasons first would not help, since the second leg can
be one that is merely too large. Hiding the index would leave relayers unable to mend a bundle, and upper bounds would still be free. So it is part of being allowed to draw, and
the manual says so. Looking into it did show a real leak: a freeze was tested before acceptance, so any bank could watch any other by making it an offer and drawing on that.
The order is now the reverse. A claim's
estimate confirms an exact guess of a deposit's wallet and amount, but does not say higher or lower. Lost blocks show that something cut
the list back.
