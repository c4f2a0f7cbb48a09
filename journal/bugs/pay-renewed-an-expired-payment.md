# `pay` renewed an expired payment

- **Topic:** Wallets

**Found by** a model that tested the client packages with every prover down.

**How it showed.** A till's call of `pay` ended as `unknown`, and the payment then expired. The till asked again 20 s later, as the guide says, and the payment was signed anew and made.

**The cause.** An attempt that was found in the store was always renewed once, since its process might have crashed before it was sent. The store cannot tell that from an attempt that the chain took and let expire.

**The fix.** Only `renewsExpired` renews. A crash that outlasts `acceptWithinMs` now ends as `not paid` without it, which is a true answer.

**A second find has no fix in the client.** A payer that failed over to a copy of its store which lacked the last seconds paid twice. The lost attempt was queued behind a refused nonce, so the pending nonce did not show it.
An attempt that is still on its way would not show at any node either. So the guide now says how long to wait before a payer starts on a copy, and the promise holds only after that.
