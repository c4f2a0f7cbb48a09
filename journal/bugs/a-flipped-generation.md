# A flipped bit in one manifest stopped the other replicas

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** `"generation": 0` became 1 in one follower's `manifest.json`. That replica ran on, and the other four stopped with the lasting alarm `superseded`.

**Cause.** The manifest had no checksum, and the start overwrote the generation in `stamp.json`, which disagreed. `stamp.json` had no checksum either.

**Fix.** Both files carry a checksum as their first field, and a mismatch stops the node as damaged. A file of an earlier release has none, and gets one at its first
start. Until then a manifest must have the generation of `stamp.json`, if the Raft log has ever been opened. A flip in the checksum's own name makes the file look like an
earlier release's, which is harmless, since the rest is then whole.

Asking for a majority before raising `superseded` was rejected: a restore starts from one replica.

**Tests.** `small_files::a_flipped_generation_stops_only_its_own_replica`, and `checked::tests`, which flips every bit. `disks::an_unknown_format_is_refused_by_name` edited
the manifest's text, which is now damage, so it writes the unknown format with a right checksum.

**Cost.** These files can no longer be edited by hand, unless the checksum's line is deleted. Release 0.2.0 ignores the field. A follower's `stamp.json` that was
damaged before the upgrade cannot be told from a whole one.
