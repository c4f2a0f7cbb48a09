# A bare mount point became a store

- **Topic:** Wallets

**Found by** a model that tested [the named store](../a-verdict-never-changes.md#the-store), on real processes.

**How it showed.** The volume went away while a payment waited, and its ending was saved in the mount point. That folder then passed for a store of an earlier release, and every old ID was paid again.
An old store that met a test chain once also kept that chain's `not paid` for a payment that was made, and `createStore` vouched for another chain's `paid`.

**Cause.** Nothing told a new record from an old one, or said which chain a record was of. And the store was checked before an attempt's write, and not at all for an ending.

**Fix.** Each record names its genesis. Only one that does not shows that a store is old, and one that names another chain is an error. A `paid` with no genesis is always looked up. The store is checked after each write, and before anything is done on it.

**Tests.** "a volume that goes during a payment leaves no store in its mount point" and "a store that names no chain opens, and pays nothing again" in `tests/clients/stores.test.ts`.
