# `replica recover --force` forced a healthy group

- **Topic:** Restores and recoveries

**Found by** a model that ran the tests on a host that stalls. It showed in 3 of 3 runs of its script, and in none without the trigger.

**How it showed.** An operator forced a halted log while Harrowgate's replicas could not reach each other for 2 s. The command forced Harrowgate too, which then stayed closed for review until every bank had rejoined.
The same look took slow replicas for lost ones, which failed a test of a lost site in 2 of 28 runs.

**Cause.** The command surveyed each group once, and forced every group with no replica in touch. A stall of 0.9 s looks like that.

**Fix.** `--force` takes the groups to force, and leaves any other alone. With no group named, it refuses if both seem to have halted. A survey that leads to an act is also repeated, four to eight times, until the group runs or the same replicas have answered twice.
`kestrel init` uses that survey too, where it took a group in an election for one with no unlisted voter.

Repeating the survey was not enough by itself, since a longer hiccup gets through. Requiring the name in every case would have broken each script that follows the manual, where only one group can be meant.

**Test.** `forcing_a_halted_log_leaves_alone_a_ledger_that_only_stalls`.

**Cost.** Looking at a halted group takes at least 3 s longer. To force both groups, a script must now say `--force ledger,log`.
