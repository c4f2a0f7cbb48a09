# A `Payer`'s store forgot, or misled

- **Topic:** Wallets

**Found by** a model that tried suspected losses on real processes.

**How it showed.** On the empty folder that a failed mount leaves, an ID was paid again. A store from a test chain said `paid` on the real one, where the payee had nothing. By reading, records were also not synced before Node.js 20.10, which ignores `flush`.

**Cause.** The store was checked only for its folder's existence, and named no chain.

**Fix.** [`createStore` names the wallet and the genesis](../a-verdict-never-changes.md#the-store), and `pay` checks both before it reads and before it saves an attempt. A store of an earlier release still opens. The folder syncs each file itself.

**Tests.** "an empty folder, another wallet's store and another chain's pay nothing" and "a store that names no chain opens, and pays nothing again" in `tests/clients/stores.test.ts`.
