# A half-copied folder paid again

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** A host died when 80% of a store's files had reached its standby. With `firstNonce`, 9 of 16 standbys then paid final payments again, and said `paid`.

**Cause.** The check read only the last nonce's records, which is enough for a copy that is a prefix in time. A folder's files are named by hashes, so a copy that is cut short lacks a random part.

**Fix.** A store may have an `identity` that no copy shares. A folder's is the number of one file's inode and the time at which that last changed, which no tool can set. A payer trusts earlier checks only if they were made under the same identity, and otherwise reads every nonce's records once.
It also refuses to sign into a hole among one ID's records, and stops reading them at the first verdict.

A tester of this fix found that its shortcut trusted a saved `paid` which a restore had undone, and so missed the payment that then took the nonce. It now trusts only a verdict of the present recovery, and asks a node about the rest.

**Tests.** "a copy of a folder that lacks an early payment's files pays nothing" and the two tests after it, in `tests/clients/stores.test.ts`. The [search](../a-payer-that-may-be-on-a-copy.md) has such copies too.

**Cost.** The first start in a copied folder, or in one that an earlier release wrote, reads three files for each payment, and makes a call for each from before the last recovery.
