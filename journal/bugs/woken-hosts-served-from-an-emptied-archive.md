# Replaced hosts served from an emptied archive

- **Topic:** The archive and history
- **Overturned by:** [the lease](../a-lease-from-the-archive.md), which replaces this guard

**Found by** a model that tested restores from outside.

**How it showed.** The chain was restored with `--replace`, its archive was moved, and the old place was emptied. The old hosts then booted, and acknowledged 705 transfers in 30 s.

**Cause.** A listing with no epochs counted as proof that nothing had replaced them. Their leaders also claimed new epochs there, or put back the ones that they remembered.

**Fix.** A replica keeps the file `archive-seen` once it has seen its group's voters in the archive. From then on, a listing without them settles nothing, as if the archive were away. A leader writes no epoch there until it may serve.

Looking for the group's epoch was rejected, since the other group's leader puts a shared epoch back. Doubting every empty archive was rejected, since a chain's first archive and an upgrade from 0.3.0 would then wait too.

**Cost.** A chain that is stopped for 10 s and given a new, empty archive needs `kestrel replica confirm-epoch`. A devnet gives that itself.

**What is left.** A copy of the archive from before the restore cannot be told from the real one. A replica that stopped before it wrote `archive-seen`, which takes its first seconds with an archive, still takes an emptied one for new.

**Tests.** `replaced_hosts_that_wake_to_an_emptied_archive_acknowledge_nothing` and `a_chain_that_restarts_on_an_emptied_archive_goes_on_at_the_operators_word`. `replaced_hosts_that_never_noted_their_archive_acknowledge_nothing_once_it_is_emptied` is expected to fail.
