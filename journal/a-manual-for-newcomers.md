# A manual for newcomers

- **Topic:** Operating
- **Summary:** The manual has six parts by reader, CI runs the guides' own commands, and tables are generated.

## The problem

A model that tried release 0.3.0 as a new user could follow every procedure, but found hardly any page about a task. The README never said what an allocation is, and the flow of money had one sentence.
A model that reviewed the design found that 47% of the bytes were tables, and that rules came without their reasons. By this release the pages had grown from 365 KB to 490 KB, since each feature added its rows to them.

Each page had been written by whoever built that part. So `replication.md` had the operator's steps for a halted group between the proof sketch of the bad-disk rule and the format of segment files.

## What was chosen

The manual is now arranged by reader: a tutorial, concepts, three guides, a runbook by symptom, reference and internals. The first three parts take about 45 KB.
`docs/` stays flat, because messages in the code name its pages, and the README's table gives the structure.

The whole grew to about 590 KB, with the new pages and features. Old figures and tables of metrics went, but a reason takes room, and the rule was to lose no limit.
To check that, a script listed each code span and each number with a unit that an old page had and no new page has. What it left were respellings, such as `public.listen` under the heading `[public]`. It cannot see a lost sentence that has neither.

## Keeping the guides true

| Option | Result |
| --- | --- |
| A script beside each guide | Not built. The script would be tested, and the page would drift from it. |
| Run the page's commands, and check only exit codes | Not built. The worked example's balances, which are its point, would go unchecked. |
| Run the page's `console` blocks in one shell, and match the output that the page shows | Chosen. Lines must appear in order, and others may come between, so a new field in some output breaks nothing. |

Three things could have made that fail by chance.

- **A script is quicker than a reader.** So commands that are safe to repeat are repeated until they match.
- **A starved node may say that it cannot tell,** and `cast` then gives up. Running `cast send` again could pay twice, which is the very mistake that the guide warns of. So a small relay repeats the one call with the same bytes. The price is that the suite does not exercise the retry loop in the guide's own program.
- **A provisional state lasts only as long as a proof.** A long proof would make the tutorial slow, and still be a race. It pauses the only verifier instead, which holds the payment, the hold and the waiting revocation for as long as the reader likes. That also teaches more than a delay would.

Twelve copies at once on three cores passed in each of two runs, in 30 to 97 s each.

## Generated reference

Metrics, alerts, commands and reasons are written from the source by `scripts/write_reference.py`. Each command's whole `--help` was left out: it would go stale with every flag, and the binary has it anyway.
Config keys are described by hand, since their doc comments are for programmers. The script asks the binary for the keys instead, by giving it an unknown one, and fails if the page lacks any.

## What went wrong

- Pages were to land one at a time. But moving a section breaks the links to it from every other page, so the rewrite had to land whole, and waited 25 minutes for edits that were under way in four pages. Those were then written in by hand.
- The check of links also covers pages that the code names. It at once found three that comments named before anybody had written them.
- In the first rehearsal of the operator's guide, SIGTERM to all 18 nodes at once took 51 s to end them. The guess was that a drain waits for peers that are leaving too. Five more tries on a later build all ended within 9 s, so the cause is not known.
- Following the pages on restoring and recovering showed that three commands each had their own list of what to redo, and that none had gained blocked wallets, amendments or keys. Two now share one list, and the third names the page.

## A newcomer's try

A model that had written none of it then did the tutorial and the three guides, and reported twelve finds. The pages now cover each. The two that taught most:

- The wallet guide took `already known` for success. With ethers, which remembers a nonce for 250 ms, two equal payments in a row then both had a good receipt, and one was made. The answer means success only after a resend. The reference said so, and the guide had simplified it away.
- Straight after `bootstrap`, `status` said `STALLED`, where the page showed `Running`. The suite repeats that command until it matches, and so hid from CI a wait that the page lacked.

## Words

The glossary gives the field's word beside each of the project's own that users see in a flag, a message or a metric, such as cut, mark and generation. Those were not renamed, since programs depend on them.
In the pages, "cut back" became "truncate", a verifier's "verdict" its "confirmation", and the four "lines" of heavy calls "queues". A sender whose nonce was refused is no longer called "blocked", which now means only what the operator does to a wallet.
