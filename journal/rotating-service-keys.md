# Rotating the service keys

- **Topic:** Operating
- **Summary:** A rotated key is derived from the key of genesis and a replicated salt, and only a replica can name it.

## The problem

The ledger's key signs the feed that relays pass on, and the prover's key signs proofs. Both were fixed in genesis, so a stolen `keys.json` was good for the chain's whole life.
Naming a new public key is easy. The hard part is getting its secret to every node that needs it: one that is down, one that is added next year, and every one after a restore onto new hosts. A prover without it stops the chain.

## Getting the secret there

These were compared on paper. Only the last was built.

| Option | A node that was down, or is new | A restore onto new hosts | What a thief needs |
| --- | --- | --- | --- |
| The operator rewrites `secrets.json` and copies files out, as for certificates | Needs its files first, so the command must survey every node | Stops if `secrets.json` is older than the backup | A node's file |
| The command pushes the secret to each node, and peers pass it on | Fetches it from a peer | Has no copy, and needs another rotation to start | A node's file or certificate |
| The secret is replicated state | Has it | Has it | Any backup |
| **Derive it from the key of genesis and a replicated salt** | Has it | Has it | A node's file, and its certificate or a backup |

Deriving needs no file, no survey and no new step in a restore, so one JSON-RPC call does all of it. Its cost is that the key of genesis stays a secret worth keeping. Somebody who has the ledger's, and can go on reading backups, can follow every rotation.
The manual therefore says to shut the thief out first. The other options need that too, since the same file has the node's certificate.

Two details came from asking what one bad node could do:

- Provers are given a hash of the salt under the ledger's secret, so a prover's file and a backup together are not enough.
- Harrowgate does not have the prover's secret, so it must ask for the new public key. The first draft took the first answer. One lying prover could then have named a key that nobody else has, and stopped the chain. It now takes the key that over half of them give.

A repeated command draws another salt. So rotations compare equal by their kind alone, or the repeat would get `command_id_reused`.

## When the prover's key changes

[The plan](formats-for-amendments-mandates-and-jobs.md) changed it at Harrowgate at once, with a list of overlapping keys, because a lost key is a stall that no amendment can end. A derived key cannot be lost apart from the node's whole identity, so that case is gone.
The key is now an ordinary parameter that changes at a block. Builders and the audit already checked each proof by its block's parameters, and needed no change. The old key is good for the blocks in flight, exactly as under the planned overlap.

A prover asks Harrowgate for the key while it works on each job. If it gets no answer it signs under the last that it heard, and builders discard the proof if that is wrong.
Waiting for the answer would never give a wrong proof, but would make every prover that is cut off from Harrowgate cost a proof's time. Signing costs that only if a rotation falls inside the cut. Builders then distrust that prover for 60 s, or [until no prover has worked for 2 s](a-table-of-jobs.md#three-ways-to-stop-the-chain).

## When the ledger's key changes

The plan had each key sign its successor, so that a follower with only genesis could check any update. That fails in the very case that rotation is for: whoever stole the old key can sign a successor of their own.
So only a replica can name a key, over its own connection. Followers already ask one for the head every few seconds, and the heartbeat now names the key. A relay that shows another is left, without blame, since an honest one does that just after a rotation.

One signature by the old key stays, for another job. A ledger that wakes on old disks learns of its loss from a head that it once signed. If it has also lost rotations, it knows that head by the handovers that lead to it from the key that it still has.

At first each heartbeat had the last handover only. A model that tested rotations put back a disk from before two of them: followers raised their alarms, but Harrowgate went on serving banks.

| Option | Verdict |
| --- | --- |
| The key of genesis signs each key with its number | One signature, but a thief of `keys.json` could then close Harrowgate for ever, however often the key was rotated. |
| Followers collect the handovers that they see | Two rotations between heartbeats, or a follower that was down, leave a gap. |
| Every heartbeat has the whole chain | Each rotation adds about 100 bytes to every message to every follower. |
| **A follower fetches the chain when it meets a new key, and keeps it with the head** | Built. Heartbeats lose their handover. Harrowgate keeps the last 1,024. |

A proof of constant size seems impossible without aggregate signatures. It must convince any older state, and yet no older state may be able to make one that convinces a newer.

## What was checked

- The simulation rotates all three keys under its faults. Examining a proof by the parent's key, as a planted bug, failed 14 of 15 seeds.
- Cluster tests wipe a ledger replica and every prover after two rotations, and restore from a backup and from the archive.
- On a devnet with 96 verifiers behind four relays, two rotations of the ledger's key caused 192 changes of source, which is one for each verifier each time. Nobody was accused, and the audit was clean. That was one run, and is not in CI.
- The [drill](amendments-at-a-block.md#the-drill) rotates them under load.
