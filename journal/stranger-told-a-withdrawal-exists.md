# A bank could tell that other banks' withdrawal exists

**Found by** a model that tested the banks' API from outside.

**How it showed.** With the archive away, other banks' old withdrawal got `archive_unavailable`, and an ID that does not exist got `null`.

**Cause.** The index says only which row has a withdrawal. Whose it is, is in that row.

**Fix.** Once any history has been dropped, a bank gets `null` only if the archive can be read. One read of the last dropped row answers all who are waiting, so banks that poll take no turns on the archive. Putting the banks in the index would have changed replicated rows, and could not cover what is archived already.

**Test.** `archiving::old_history_is_served_from_the_archive_or_not_at_all_and_live_state_never_needs_it`.

**Cost.** A bank's `null` waits for one read of the archive, and becomes `archive_unavailable` while that is away. The operator's does not.

**Still open.** If one segment is damaged and the last is not, the two answers differ for IDs in that segment. A settled leg is public on Kestrel in any case.
A drawer can also still learn an allocation's balance, and a freeze, from refusals. Whether a withdrawal settles depends on both and cannot be hidden from its sender, so only a fee for refusals could make the search costly. That would change a rule of the chain.
