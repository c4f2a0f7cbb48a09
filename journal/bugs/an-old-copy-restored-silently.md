# An old copy of the archive restored silently

- **Topic:** Restores and recoveries

**Found by** a model that tried the project's admitted limits on real processes.

**How it showed.** A chain at block 66 was restored to block 12 from a copy of its archive that was 25 s old. Every command exited with 0, although an rpc node was running and reported block 66.

**Cause.** Nothing in a copy shows its age. `kestrel bootstrap` asked the followers for their heads, but used the answers only to refuse a start from genesis.

**Fix.** Each follower's status has `lastHeard`: the head and the time of the last update that Harrowgate signed for it. It comes from the file `signed-head`, so it outlives a restart. `kestrel bootstrap` refuses a restore from
the archive if a follower heard the ledger over 10 s after the restored point, unless either command was given `--accept-loss`. With no such follower and no `--not-before`, it warns that nothing shows the archive to be current.

Comparing block numbers was rejected, since banks' edits go on while no block commits.

**Test.** `a_follower_shows_that_the_archive_is_an_old_copy_even_after_a_restart`.

**Cost.** While no block commits, a follower rewrites `signed-head` once a second.
