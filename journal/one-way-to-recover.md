# One rule for a restore and a forced recovery

- **Topic:** Operating
- **Summary:** A restore and a forced recovery follow one rule.

## The problem

A model that reviewed release 0.5.0 counted 9,900 lines of recovery, with seven names for a timeline and eleven witnesses, and 85 of the journal's 437 bugs.
It proposed that a forced recovery become a restore of both groups from survivors' folders, with one replicated timeline, and estimated that 1,400 lines would go.

Four of those bugs came from one feature. A forced replica overwrote the others, so it had to prove that they held nothing newer than the operator's order.
It put them on hold, compared ages across clocks and reboots, and let the order lapse in four documented cases:
[a late order](bugs/an-unused-order-to-force.md), [two orders](bugs/an-earlier-order-beat-a-later-one.md), [a killed start](bugs/a-killed-forced-start-beat-a-later-order.md) and [a wrong clock](bugs/wall-clocks-fooled-an-order-to-force.md).
A restore never had such a bug, because it starts only beside empty replicas.

## The options

| Option | Verdict |
| --- | --- |
| Make every fork a restore of both groups | Not built. See below. |
| Let an order stand if the others hold no write that the survivor lacks | The old steps would mostly work. But the others could elect a leader and write while they were asked, so the holds would stay. |
| Have the others set their folders aside by themselves | No data would be lost, but a late order would still undo days of final blocks. |
| **Force a group only beside empty replicas** | **Kept.** The operator gives a disk up by moving it aside, as for a restore. |

The ages, the holds, the record of each folder's arrival and every rule for lapsing are gone. Two orders wait for each other, and an order that is not wanted changes nothing.
One clock remains: an order must be under an hour old, or a forgotten one would take effect when the other disks were lost weeks later.

That is about 420 fewer lines of source and 110 fewer of tests, far short of the 1,500 that we aimed for. It costs the operator one more step, and a script that follows release 0.5.0's steps now waits, and says for whom.

The seeded search over forced recoveries now empties the others, and later puts their old folders back. We changed it together with the code, and not before.

## Why the rest was not merged

We have not shown the full merger to be unsafe. We read what it would delete and what it would do, and judged it worse.

| The merger would | But |
| --- | --- |
| Replace [going on](going-on-after-a-halt.md) with the running replicas | That is the way out of the commonest halt, a power cut with one machine dead, and it loses nothing. An election picks the newest log. An operator who picked a folder by hand could pick an older one, and lose acknowledged writes. |
| Restore the healthy group too | When only the log halts, Harrowgate now stays open. A restore would close it, end every mandate, cancel every request and freeze each bank until it has rejoined. A leg that waits for such a bank is refused for good. Every follower would also start over. |
| Delete `log_recovery.rs` and `base_after_recovery` | Archived entries of versions 3 to 5 must replay by those rules. A ledger that finds itself [on old disks](bugs/old-disks-with-a-witness.md) also forks with no operator, and so with no restore. |
| Replace the recovery numbers by one timeline | Blocks since version 4 hash them in their amendments, and wallets compare them. A timeline would be an eighth name beside the seven until no release reads those. |
| Delete the other group's witness | With no archive, it alone knows of a recovery that the survivor missed. |
