# One lost piece lost all later history, and the restore exited with 0

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside. Another found that a restore trusted segments by their names, and that the loss of the log alone could undo all that banks did afterwards.

**How it showed.** One flipped bit in the newest piece brought head 172 back as 11, though whole segments held the rest. A missing piece lost 133 s of a 140 s run.
`kestrel status` exited with 0 throughout.

**Cause.** A restore began at a tail and only walked back. It never compared what it reached with what the archive showed to have happened. No leader read a piece, a snapshot
or a dropped segment a second time.

**Fix.** Segments and pieces form a tree by their hashes, and a restore considers every leaf. It plans first, reads every segment, and refuses without `--accept-loss` if more than 10 s
would be lost or a segment is damaged. The log's pieces record until when Harrowgate answered, so entries that are missing at the very end leave a trace, and a ledger that was merely down
does not look like a loss. Leaders read their objects again and replace lost ones, and `status` fails until they have. Snapshots are no longer evicted, so one that the log covers remains.

**A first attempt** checked only the ledger's segments that its snapshot left out. The seeded test then removed one that the entries dropped later, and the restore
succeeded with a hole. They are now checked after the replay.

**Tests.** `whole_segments_are_followed_past_every_piece_and_what_is_lost_is_known` and `the_leader_finds_a_lost_piece_and_stores_its_rows_again` in `kestrel-retention`, and the cluster tests
in `losing_every_disk`, above all those of `mending`.

**Cost.** A restore reads its group's whole archive, and the ledger's reads its snapshot and entries twice. The log's host needs to read `ledger/`. Each leader reads up to 4 MiB of segments a second, for good.
One lost piece of the ledger costs a new snapshot. `status` now exits with 1 while the archive is away.
