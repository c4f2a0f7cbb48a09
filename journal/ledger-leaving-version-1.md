# How the ledger leaves version 1

- **Topic:** Replication
- **Summary:** The ledger applies old entries exactly as 0.1.0 did, until an upgrade entry.

**Problem.** A replica that stops under release 0.1.0 has tables as of its last checkpoint, and Raft entries after that. Banks have
had the answers to those entries. Each replica stopped at a different checkpoint, and one with an empty disk may replay the whole log.
The new release must bring all of them to the same state, with the same statements, and only then change the rules.

## The entries

| Option | Verdict |
| --- | --- |
| Ask the operator to drain the log before stopping | A crash or a dead replica makes that impossible, and nothing would catch the mistake. |
| Skip the old holds, and apply only edits and commits | It looks safe, since holds are discarded anyway. But a hold decides whether a revocation answers `revoked` or `closing`, and so which rows a statement has. |
| Keep all of version 1 | It includes replies, signatures, screening and the layout that made commits fast, none of which is needed. |
| **Keep only what changes stored state** | One module, `rules/v1.rs`. |

Nobody waits for an old entry's reply, so a denial's reason no longer matters, only that there was one. That lets the module use
version 2's test of legs, and share settling and releasing with it.

The old entries were a bare enum of five commands. Version 2 is a sixth variant that wraps its own commands, so old bytes decode as they
are, and a seventh variant stops this release with a message. There is no separate command for the upgrade: the first entry of version 2
does it, and that is the new leader's first tick. A separate command would have needed a rule for whatever arrives before it.

## The rows

Rewriting the tables would take as long as history is large, and need its own recovery from a crash. Adding a table would shift the
numbers by which old backups name theirs. So format 2 has the same twelve tables, and reads every old row in place.

| What grew | How old bytes still read |
| --- | --- |
| A drawer, an expiry, an update's leg | Each was an `Option`, which postcard stores just like an enum of two variants. Each is now an enum of three. |
| A settlement | Its details follow the row, and only if it has any. |
| A proposal or submission | A new row starts with the byte 2. An old one starts with its header's length, whose first byte is 128 or more. |
| The root | Version 2 has a second row. Its absence, on a chain whose genesis is of version 1, is what says "not upgraded yet". |

## How we know

`tests/fixtures/record_v1.rs` runs under the old release. It plays random edits, holds on rival terms, repeated and screened
denials, lapses, freezes and commits, under all three leg policies. It records a checkpoint, the 300 steps after it, and a hash of each final
table. The new code must reach the same bytes in the seven tables whose form did not change, and the same JSON for every commit, also when it
restarts after every seventh entry. Five seeds are kept as a test. All of 2,000 passed, in one run.
