# An earlier release's stray epoch became a store

- **Topic:** Restores and recoveries

**Found by** a model that tested [the stores' IDs](../an-id-for-each-store.md), twice.

**How it showed.** One unmount of 5 s under release 0.5.0 left an epoch in the mount point. After the upgrade, the next unmount gave the old hosts a lease for ever, and they served beside a restored chain.

**Cause.** Every listing gave an ID to any place with an epoch of an earlier release, however long the chain had had a store with one.

**Fix.** An address is adopted once. Each replica notes on its disk that it has seen an ID there, and one with no such note asks every other replica first. Listings no longer write.

| Option | Verdict (argued) |
| --- | --- |
| Tell the real store by its contents | The earlier release fills the mount point with a snapshot, pieces and manifests within seconds. |
| Adopt only until version 7 is active | The hole stays open until the activation, and again after each restore of an older backup. |
| Only an operator adopts | An upgrade host by host would need a command before its first replica could serve. |
| **Adopt unless some replica has seen an ID** | **Kept.** |

**What is left.** If the first replica to be upgraded has its volume unmounted just then, it adopts the folder that the earlier release is itself using as the archive. The others then refuse the real store, and `kestrel status` fails until the operator has mounted it and confirmed.

**Test.** `a_folder_that_an_earlier_release_wrote_to_does_not_become_a_store_after_the_upgrade`.
