# An empty replica on a slow disk said that it was waiting for a peer

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested slow disks from outside.

**How it showed.** With syncs of 1 s, an empty log replica took 158 s to join, and a ledger over 240 s. All that time it said that it waited for a peer or for `kestrel bootstrap`.

**Cause.** It records the group's identity together with empty tables, which take 160 to 400 syncs in a row to make.

**The first fix** only had its log and `waitingFor` say that it was making its tables. The old warning could still follow that line, and no longer does. The wording has no test.

**Fix.** New tables have a random name that nothing leads to until they are whole, and a start deletes any others. So the order of their syncs does not matter. The store is made with that thread's syncs left out, through the program's own `fsync`, and all its files
and folders are then synced, 16 at a time. The blank tables for a copy and those of a restore are made the same way. A store that is opened in place is not.

**Rejected.** Making the tables side by side, since fjall holds one lock while it makes each.

**Test.** `a_new_store_is_laid_out_before_it_waits_for_a_sync_and_outlasts_a_power_cut`, in the crate `disk`.

**Measured** once, with a debug build on a loaded machine and syncs of 1 s: the log replica joined after 10 s and was ready after 34 s, and the ledger after 16 s and 46 s. The injected delays overlap. A disk that takes its syncs strictly in turn gains less.
