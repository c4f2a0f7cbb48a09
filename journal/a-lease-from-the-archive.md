# A lease from the archive

- **Topic:** Operating
- **Summary:** A group serves only under a lease from either store, and a takeover waits it out. It replaces six guards against old hosts.

**The problem.** Four tests were expected to fail, and in each a host that had been replaced acknowledged a transfer. The hosts had never paused, or found their archive emptied, or woke before a recovery had reached the archive, or were an old image of a grown group.
A review of the design found a fifth by reading: `rests_when_idle` turned the guard off. By default a deployment had no archive, and so no guard at all.

Three releases had each added a guard: a permit of 2 s, a rule about 10 s of silence, the lead of the wall clocks, a second reading after 3 s, the file `archive-seen`, and a doubt about later recoveries.
Each tried to tell replaced hosts from a chain whose archive is away. Hosts that reach nothing have the same inputs in both cases, so none could. [The earlier entry](bugs/woken-hosts-still-served.md) saw that, and kept the promise that the chain outlasts any outage.
The project's own rule is that a fault may cost time and never a right answer, so the other promise had to go.

**The decision.** A group serves only under [a lease](../docs/archive.md#the-lease), and a takeover waits it out. All six guards are deleted.

| Option | Why it was or was not taken |
| --- | --- |
| Renew while the replica's epoch is the highest | This was the first sketch. Epochs live in the first store only, since claiming one needs agreement. A damaged mark reads as void, and a trial on a copied disk claims an epoch by itself, which would stop the chain. |
| Mirror the epochs to the second store | It has the last two faults still, and a takeover cannot claim while the first store is gone. |
| Revoke each old history by name | A revocation is for ever, so an operator could not go back to folders that no command had named. |
| Holders write a heartbeat, and a takeover waits only for what is left of the last | It would skip the wait when the old hosts died long ago. But it needs a write for each renewal, and a clock that both sides trust. `--old-hosts-off` covers that case. |
| **Numbered claims and grants, as empty objects** | Taken. One listing shows them all, none can be damaged, and plain puts are enough: two claims of one number are ordered by name, and both sides write before they look. |

**Who waits.** The replicas do, and not the command. A forced recovery can lapse, so a command that claimed first would leave the old group outbid by a history that never ran. The operator's flags are therefore objects that stop nobody, and count for one term of one history.

**What was not kept from the sketch.** It let the review run during the wait. The review takes commands, and an exception for some commands would have been a second rule. So the two follow each other.

**What the design had to add.** These came from working through the cases before the search ran.

| Case | Rule |
| --- | --- |
| The length changes. | A grant names its length, and a replica takes no more than a store shows. A takeover waits for the longest that the old history ever had, so a shorter setting pays only at the takeover after next. |
| A listing is not one instant's. It can miss a claim and show a later grant. | A renewal lists twice, and counts only grants from the first listing. |
| The takeover's config lacks the second store, or has another. | A holder marks itself `paired` in both before it takes a grant from the second. A takeover must find it in two stores. |
| One store is named as gone, and the other fails for a moment. | The flag says which. A first sketch had a plain "one is gone", and would have gone on with an empty replacement alone. |
| Old hosts that still hold a lease find an empty folder. | The old leader put its epochs back there, which would have earned it a lease for ever. Nobody now writes to an empty `epochs/` without the operator. |
| A chain of 0.5.0 has no grant. | Its highest epoch may claim if nobody has. Its old hosts cannot be waited out, so the commands ask for the flag. |
| An extension is given while the archive is away. | It is recorded in the deployment's folder and the replicas', and takeovers refuse until it is over. The call carries its date, since it may wait in a frozen process's socket. |
| A running replica is forced into another history. | Raft's permit names its history. It is checked again when a command commits, since the process may have been frozen in between. |

**The search.** The seeded search over epochs now also runs with two replicas for each group, two stores, links that fail or lead to an empty folder, clocks 10% apart, stepped wall clocks, suspends, paused virtual machines, restarts with another length, and an operator who extends, confirms and names stores as gone.
It runs the real code for looks, loans and takeovers, and checks after each of 3,000 steps that no two histories of a group serve. A test keeps it honest: with leases that never end, it must fail.

It found no two chains in the first design. Its one failure was a wrong check, which expected a history to serve that an epoch had named. Reading that trace showed a real fault beside it: a replica remembered a rival's claim from a store that was then lost for good, and stayed outbid until its restart.

At first the search was too weak. Of eleven planted bugs it missed four, among them the removal of the clocks' margin, because random steps seldom renew at the last moment and take over at the first.
It now also plays that race in one step, and catches the ten in `tests/planted-bugs/epochs`, each within 500 seeds. One of the four was no bug, since it shortened the holder's lease as much as the wait, and has been replaced.
The search still misses a renewal that lists only once, so that has a test of its own.

A test on real processes found one more fault. A history that was outbid, and that the operator then chose again, took up what was left of its old lease. That mattered only after a wrong `--old-hosts-off`. Such a lease now ends for good.

**What it costs.**

- An outage of every store stops the chain after 10 minutes, unless an operator acts.
- A takeover takes 11 minutes more, unless the operator knows that the old hosts are off. If that word is wrong, frozen hosts serve for a moment when they wake, which the old permit of 2 s prevented.
- A group that stops altogether during an outage needs the operator, where a stop of under 10 s used to pass. Keeping the lease on disk would avoid that. It was rejected because a restarted old host would then serve with no look at the archive, just after the operator had seen it stopped.
- Each replica lists each store twice, and reads the epochs, every 10 s.

**What stays.** The newer members still tell an old image of the later voters. That is the only guard of a chain with no archive, and of a group that grew during an outage.
Copies of a whole group's folders share its history's name, and so its lease. Naming processes instead would make every restart a takeover.
