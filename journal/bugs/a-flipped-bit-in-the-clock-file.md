# A flipped bit in the clock file

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** One bit of one digit in a stopped ledger's `raft/clock` was flipped. That replica then led, the others took its time, and
Harrowgate was 27.8 hours ahead for good. A 12-hour allocation expired.

**Cause.** The file was a line of text with no checksum, and followers keep to the leader's time.

**Fix.** `kestrel_net::checked` writes and reads the clock, `manifest.json` and `stamp.json`, with a checksum. A clock file that fails it counts as one from
another boot, so the replica asks its peers or goes by the wall clocks. The file is never emptied, since an empty one is an operator's word for the wall clocks.

**Test.** `clock::tests::no_flipped_bit_in_the_file_gives_another_time` flips every bit of the file in turn.

**Cost.** The file's format is now 2, and one of format 1 is not believed, since it cannot be checked. So the upgrade's full stop counts as a reboot for
the groups' time: a stop of over 15 minutes needs `kestrel replica confirm-time`.
