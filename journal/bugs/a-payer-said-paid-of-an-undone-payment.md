# A payer said `paid` of a payment that a restore had undone

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes. The manual had it as a limit.

**How it showed.** After a restore the payee had nothing, and `pay` went on saying `paid` from its store.

**Cause.** A saved verdict was never looked at again.

**Fix.** Each record names the recovery number under which it was made. If the chain has another, `pay` settles the saved bytes again, and gives that verdict. It never signs anew for that ID, since a later recovery could bring the first payment back.

**Test.** "after a recovery, a saved `paid` stands only if its payment does" in `tests/clients/stores.test.ts`.

**Cost.** Repeating a paid ID takes a call, so it is `unknown` while no node answers. After a recovery it takes two more, which for an old payment need the archive.
