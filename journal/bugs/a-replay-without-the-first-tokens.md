# A restore applied refused writes, and lost every later block

- **Topic:** Restores and recoveries

**Found by** a model that tested restores on real processes.

**How it showed.** A bank's transfer was refused with `first_token`. After a restore from a whole archive, that transfer was made, a later allocation was missing, and the head had gone from block 36 to block 2. Every command exited with 0.

**Cause.** The replay of the archived entries ran with a config that had no tokens, since the rules used to read those only at genesis. The rule on first tokens reads them at any time. The transfer then took a serial number, so every later ID differed.
The restore checked only that it had reached the right Raft entry.

**Fix.** The replay takes the config that the replica runs with, from its `keys.json`. The rest of that config comes from genesis, as does all of the log's. The restore also refuses unless the replay reaches the last block that the entries show to have been committed.

**Test.** `a_write_that_was_refused_for_its_first_token_stays_refused`.

**Cost.** The ledger's restore needs the node's `keys.json`.
