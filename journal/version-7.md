# Freezing version 6, and opening version 7

- **Topic:** The chain's rules
- **Summary:** Commit 709bc6a5 counts as a release, so four later changes of the rules moved to version 7, and a recording of that commit guards the rest.

## The problem

Version 6 was still open when the work toward release 0.6.0 went on past commit 709bc6a5, and that work changed its rules in place. Chains of that commit exist, so it now counts as released.
A replica of today's code would have given other tables for its Raft entries, and could not have read one of its rows.

## How we found the changes

We recorded `tests/upgrade/formats.json` from the source of 709bc6a5, and read every later change to the crates `protocol`, `rules`, `ledger-rules`, `log` and `cold`.

| Change | Found by | Now |
| --- | --- | --- |
| The deadlines' row had gained a field in its middle. | The record of formats | The field is last, and is left out until version 7 sets it. |
| One stall counts as one miss, by another rule. | Reading | `Fork::OneMissPerStall` |
| A reverted transaction of an undone block may run again, but not succeed. | Reading | `Fork::RevertsAreKept` moved to version 7. Under version 6 a review lists such a hash as refused. |
| Harrowgate takes a list of expiries outside a review. | Reading | `Fork::ExpiriesAreListed`. Under version 6, a forced log that has any to list waits, and names `kestrel operator activate`. |
| A retired bank can rejoin, and is not frozen until then. | Reading | `Fork::RetiredBanksRejoin` |
| Two calls had gained a field with no default. | The record of formats | They have defaults. |
| The call `GetLastMark` is gone. | The record of formats | It is excused, since a review needs every node upgraded. |

`Fork::LogChecksSignatures` stays in version 6. It changes no rule, and only names what the log of 709bc6a5 did already.
A private chain needs no fork. Its genesis has version 7, so an earlier build refuses it, and cannot serve it in public.

The record of formats saw only one of the four changes of rules, since it reads declarations. So `entries_of_version_6_give_its_tables` replays 3,000 random steps that 709bc6a5 applied, with deadlines, misses, notices, a retired bank
and recoveries, and compares every table byte for byte. `leaving_version_6` brings that commit's folders, backup and archive to version 7.

## The option that we did not take

We could have migrated version 6's row and left the rules as they were. Old blocks would still derive, since three of the changes are the ledger's. But replicas that upgrade at different entries would disagree, which rules out an upgrade host by host.
