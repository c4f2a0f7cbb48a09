# A restore ignored the second store's newest pieces

- **Topic:** Restores and recoveries

**Found by** a model that tested restores on real processes.

**How it showed.** The first store lost its last 16 pieces with the replicas' disks, and the second had 15 of them. The restore went back from block 81 to block 12, and exited with 0.

**Cause.** The second store was listed only where the first showed a gap, and the loss of the newest pieces leaves none. The log and the ledger each had their own copy of that rule, and the search for lost acts had none.

**Fix.** `Archive::listing_both` gives a view in which every listing has the objects of both stores. A restore and the search for lost acts read through it, and the two special cases are gone.

**Test.** `a_restore_takes_the_newest_pieces_from_the_second_store_though_the_first_shows_no_gap`.

**Cost.** With a second store, a restore makes twice the listings. It fails while that store is away, until the store is taken out of the config.
