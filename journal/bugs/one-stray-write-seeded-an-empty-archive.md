# One stray write made an empty folder the archive

- **Topic:** The archive and history
- **Overturned by:** [an ID for each store](../an-id-for-each-store.md), which replaces its rule for what counts as a store

**Found by** the project's CI, in which `replaced_hosts_that_run_on_beside_an_emptied_archive_earn_no_lease_from_it` failed once.

**How it showed.** Old hosts had their archive's mount swapped for an empty folder, and new hosts took over through the real one. The old ones went on serving beside them. Their leader had logged "put back epochs that the archive had lost", less than a second after the swap.

**The cause.** [The lease](../a-lease-from-the-archive.md) rests on nobody writing to an empty `epochs/` without the operator. But each write follows a listing, and the address can come to lead elsewhere between the two. Two such writes needed no other fault:

- A renewal listed the real store, and then did not find the listed voters in the empty one. So it recorded them there.
- A leader listed the real store, and then did not find the listed epochs. It took that for damage, and wrote them again.

Any one object then made the folder count as the archive. The leader put back its epochs, found no claim, as in an archive of release 0.5.0, and granted itself a lease that no takeover would ever see.

The seeded search missed it because a simulated task keeps the store that it began with. Links changed only between tasks.

**The fix.** No store can make a write depend on a listing, so a stray write must be harmless.

- An epoch that is listed and then not found is damage only if a second listing still has it. Otherwise the look fails and is repeated.
- A first store counts only if it has an epoch, an operator's word, or a grant beside a claim. A holder lists the store between those last two. A second store also counts if it has a claim.
- A takeover applies that rule to its second listing too, and a grant with no claim beside it renews nothing.

**What failed.** At first a second store counted for a group only by that group's own objects. The search then found a chain that could not go on: a holder had paired with a wrong second store, and its other replica would no longer claim in the real one. Either group's objects now count.

**What is left.** The swap can still fall between a listing and one of the writes that a history makes once: its late claim of an epoch, its first claim in a second store, an objection to a rival, or the repair of a real loss. That takes a second, rare event in the same few milliseconds, where any renewal used to do.

**The test.** `an_empty_place_gives_no_lease_whenever_it_takes_that_of_a_store` swaps either store after each call in turn, during a first lease, a renewal and a change of length. Without the fix it fails at the second swap that it tries.
