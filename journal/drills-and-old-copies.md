# A drill is a reserved generation, and `--not-before` allows no slack

- **Topic:** Operating
- **Summary:** A drill is a reserved generation, and `--not-before` allows no slack.

## Drills

In 0.3.0 a drill ran the same commands as a real restore, which is why the archive had to [guess](epochs.md). `restore --drill` declares one. But it runs on two hosts, and every log, ledger and rpc node writes to the archive.
An rpc node's catalog and the snapshots of the state are even overwritten in place. So the question was how the others learn of the drill.

| Option | Why not |
| --- | --- |
| A setting in each node's config | One host that misses it writes to the real archive. |
| A copy of the archive, or a prefix of the drill's own | A copy tests other objects than a real restore would read. A prefix needs every reader to look in two places, and keys that can write. |
| A flag in the group's identity and in heartbeats | It changes stored formats and signed messages. |
| **A reserved generation, 23,001** | Chosen. Every role already learns the generation, and stores it, before it holds any data. |

Two things followed. A higher generation stops every replica of the chain that meets it, so a drill also takes another group ID. And followers refuse a lower generation than their own, so hosts that had run a drill would have refused the real
restore for ever. A follower in a drill now leaves for any other generation.

The first version could not rehearse from the archive of a running chain, as a model that tested it found: the two commands restored different points, and `bootstrap` refused the pair. A drill's pair now needs only the same histories,
and a log that was restored no earlier than the ledger, as in a backup.

The test compares every byte of the archive before and after a drill that takes payments for longer than a segment stays open. A drill cannot be promoted, since its numbers are those of every other drill. It also drops no history, so its disks grow.

## Old copies

An old copy of an archive is a valid archive, so only the operator can say how far it should reach. `--not-before TIME` could allow the 10 s that a restore may lose, so that the time of the failure could be typed as it is.
But a restore would then end before a time that it was told not to end before. So the comparison is strict, for both groups, and the manual says to subtract the 10 s. `--accept-loss` does not override it, since it is often given for an unrelated damaged segment.
The time must have a zone: local time east of Greenwich would only be refused, but west of it would let a copy pass that is hours old.

A copy to which old hosts went on writing has a recent time, and lacks only the later epoch. So with `--not-before`, `bootstrap` also refuses an archive that lacks an epoch which `bootstrap.json` knows.
Doing so without the flag was considered. It would refuse every restore from an archive that was deliberately put back, and a devnet has no way to override it.
