# `not paid` turned into `paid`

- **Topic:** Wallets

**Found by** two models, which tested the clients and the outside libraries on real processes.

**How it showed.** `settle` said `not paid: insufficient_funds`, and after a top-up the same call said `paid`. In Chromium it needed no second call: the browser sent the request again unseen, and the first copy arrived late. There a send whose reply was lost also threw `AlreadyAccepted` for its own payment.

**Cause.** `settle` took any rejection for a verdict unless it knew of another copy.

**Fix.** [Only what can never change is a verdict](../a-verdict-never-changes.md). In a browser, a library's own send always counts as one that may have been repeated.

**Tests.** `tests/clients/machine.test.ts`, "a rejection that may pass settles nothing, since a repeat may pay" in `connection.test.ts`, and `tests/page/package.test.ts` in Chromium.
