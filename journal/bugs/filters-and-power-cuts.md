# A power cut lost filters

- **Topic:** Wallets

**Found by** a model that reviewed [the first fix](filters-that-skipped-logs.md).

**How it showed.** After a simulated power cut a filter was `not found`. viem then installs another at the head, and misses the events in between.

**Cause.** Neither a filter's file nor its renames were synced.

**Fix.** Installing a filter waits for its file to be synced, and a poll that gives changes waits for the folder. Calls share those syncs, on a thread of their own, so that a stuck disk takes no worker.

**Test.** It went with the fix. [Today's tests](a-reboot-left-a-watcher-with-a-gap.md) are of another design.

**Cost.** Those calls wait for the disk, for at most 3 s. After that an install fails, and a poll answers all the same, since its cursor has moved.

**Undone.** A disk that outlasts a power cut cannot be told from an old one, so saved filters repeated logs. [They now end with the boot](filters-on-old-disks.md).
