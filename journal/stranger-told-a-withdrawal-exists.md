# A bank could tell that other banks' withdrawal exists

**Found by** a model that tested the banks' API from outside.

**How it showed.** With the archive away, other banks' old withdrawal got `archive_unavailable`, and an ID that does not exist got `null`.

**Cause.** The index says only which row has a withdrawal. Whose it is, is in that row.

**Fix.** Once any history has been dropped, a bank gets `null` only if the archive can be read. One read of the last dropped row answers all who are waiting, so banks that poll take no turns on the archive. Putting the banks in the index would have changed replicated rows, and could not cover what is archived already.

**Test.** `archiving::old_history_is_served_from_the_archive_or_not_at_all_and_live_state_never_needs_it`.

**Cost.** A bank's `null` waits for one read of the archive, and becomes `archive_unavailable` while that is away. The operator's does not.

**Still open.** If one segment is damaged and the last is not, the two answers differ for IDs in that segment. `known_issues::one_damaged_segment_shows_a_stranger_nothing` shows it, and is expected to fail.
Only the lost row says whether the bank is a party, so `null` could be a wrong answer. Failing every bank's `null` once the damage is known would still tell whoever reads that row first, and would
let one bad bit stop every bank's polling. A settled leg is public on Kestrel in any case. [What a drawer learns](a-drawer-learns-the-balance.md) is open too.
