# No replaced key outlives a review

- **Topic:** Operating
- **Summary:** `reopen` replaces the secrets that cost nothing to replace, and waits for each other key that the archive or a verifier shows to have changed.

## The problem

[Rejoining](each-bank-rejoins.md) covered banks' tokens and allocations. A model that read it found that a restore still revived a participant's key, the service keys and the builders' token, and `reopen` said nothing.
Two of our own tests even asserted the revival. So this time we listed all that the ledger gives anybody, and asked two things of each: what happens if the archive shows that the lost history took it away, and what happens if the archive lacks that.

| Credential or right | If the archive shows its end | If it does not |
| --- | --- | --- |
| A bank's or an officer's token, and their read-only ones | It ends. | It is in doubt until its party rejoins. |
| An allocation, an acceptance or a deposit | The edit is made again. | Its bank is frozen until it rejoins. |
| A mandate, and a request that waits | All end at every recovery. | The same |
| The builders' token | It ends. | **New:** it reads nothing in the review, and `reopen` ends it. |
| The ledger's and the provers' keys | **New:** `reopen` replaces both. | The same |
| A participant's key | **New:** `reopen` refuses until both officers have set it. | **New:** it refuses while a verifier has a newer key. |
| The account for fees | **New:** as for a participant's key | **New:** the change was answered with `not_archived`. |
| Membership of a bank that retired | **New:** it is frozen. | It is frozen until the approver lets it rejoin. |
| A builder's right to extend the hold list | **New:** it is barred again, if the history can be replayed. | Its next false entry bars it again. |
| A wallet's or a bank's freedom, and a participant's seat | Blocked, frozen or removed again | The officers redo their own acts. |

## The options

A token can simply end. A key cannot, because no block commits without it.

| Option | Why not |
| --- | --- |
| Install the lost history's last key | The carry-over gives nothing, since the restore may have been made to undo a thief's change. |
| Doubt every participant's key, as we doubt every token | It would need no witness. But a bank in doubt stops only its own legs, and a participant in doubt stops the chain. Every recovery would wait for the approver to call 40 participants. |
| Remember the revived key, and refuse that one | A thief would hand over from it to a key of its own, in the seconds before the archive has been read. So the doubt is on the participant. |
| Let each verifier record the keys that it has seen replaced | That record is on a disk which the same disaster may take. `participant.keys` is what the participant keeps safe, and a change needs the new seed in it first. |
| Rotate the service keys only if the archive shows a rotation | It fails in the one case that rejoining was made for, and a rotation needs nobody. Devnets do it this way. |
| Keep the keys in doubt in a row of the machine | The record of acts already has both the doubt and the act that ends it. |

## The cost

- `reopen` needs over half of the provers.
- A participant that has made a key and never used it holds up a review, until it uses that key or both officers register its present one. `participant make-keys` makes such a key when it renews the key of the certificates.
- The ledger's old key still signs during the review, unless the operator rotates it first.
- No node can witness a change of the account for fees that the archive lacks. Both officers made it, and were told. [That was wrong.](bugs/four-gaps-in-the-review.md)

## How it is checked

`carrying_over::keys` restores real processes after each kind of change, with a whole archive, with a lost piece, and with the archive away.
