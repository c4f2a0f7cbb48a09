# An audit passed although stored history was damaged

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `kestrel audit --from-genesis` exited 0 with "No findings" while an rpc node had no good copy of a block, and while an archived segment of Harrowgate had a flipped bit.
It also printed "kept" for finality when no rpc node had answered.

**Cause.** It asked each rpc node only for its head. Harrowgate fetches single rows of a segment, and no check reads the rows that hold the results of commands, although the manual said that every segment is read.

**Fix.** The audit asks each rpc node for every block that it has replayed, and compares the hash. A node marks an error that waiting cannot mend with the reason `damaged`. An audit from genesis also has Harrowgate
read each dropped segment whole. Damage is listed under `unreadable`, the exit code is 2, and the point stays where it was. Finality is `unknown` if anything went unread.
A node that is down or still catching up gives "Not checked" and exit code 0, as before, since a daily audit must be able to pass while one node is being mended.

**Tests.** `old_history::each_hash_keeps_its_first_outcome_past_the_window_whatever_becomes_of_the_archive`, `archiving::history_outlasts_the_window_and_a_bad_archive_costs_only_disk`,
and a false old block in `auditing::an_audit_passes_and_catches_each_falsified_record`.

**Cost.** One call to each rpc node for each block, and from genesis one more reading of Harrowgate's archive. Neither was measured. There is one new call between nodes.

**Limits.** The audit checks the history, and not each copy of it. A damaged file for which another replica or the archive stands in is for the scrubs to find, and `kestrel status` reports those.
