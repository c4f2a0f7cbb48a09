# A stale hold list was joined to a newer head

- **Topic:** Links and followers

**Found by** a model that read the code. It was shown in a unit test, and not on real processes.

**How it would show.** A follower starts from a checkpoint, so it knows no epoch of the hold list. Its first update comes from a ledger replica that is behind that checkpoint, and whose
list has since been cut back. The follower skips the entries before its head and keeps the rest, with hashes that do not follow from its head. If the current list repeats one of those entries, the wrong hash stays,
and the follower derives a header that is not Harrowgate's.

**Cause.** The entries before the head were counted, and their hash was never compared with the head's.

**Fix.** An update that passes the head by adds nothing.

Ignoring every list from a replica that is behind the head would also work. But a relay passes on old updates in order, and a follower would then miss entries that it needs.

**Test.** `hold_list::tests::an_old_update_that_passes_the_head_by_adds_nothing`.

**Cost.** None: it is one comparison for each entry.
