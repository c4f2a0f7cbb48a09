# The slowest commands

- **Topic:** Operating
- **Summary:** Which commands are slowest, and why the audit keeps its own check of signatures.

Timing every Harrowgate method and every command at two sizes (`scripts/time_commands.py`) found nothing that grows faster than its data. The slowest were
`audit`, and `bank updates` and `bank statement` from the first update.

Reading the code, all three parsed each page into a tree of JSON values before asking for the next, on one thread. Now the client parses a reply straight
into its type, the audit fetches four pages at once and decodes the log in parallel, and the other two format a page in parallel and write it whole.

| At the larger size, s | Before | After | After, again | Load average |
| --- | --- | --- | --- | --- |
| `audit` | 22.8 | 22.2 | 16.7 | about 230, 200 and 170 |
| `bank updates` | 2.8 | 3.3 | 1.9 | |
| `bank statement` | 1.9 | 6.7 | 1.7 | |

**These runs do not show a gain.** The machine's load moved them by more than the change could, and no profile was taken. The gain is argued.

The audit still checks each signature alone with libsecp256k1, which is probably its largest cost. That is deliberate: nodes use a batch check of our own,
and the audit would be worth less if it shared that code.
