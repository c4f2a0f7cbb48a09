# Three losses that a follower could not show

- **Topic:** Links and followers

**Found by** the model that made [the first](old-disks-lost-commands-unnoticed.md) [fixes](overlapping-rotations.md), which listed what they left open.

**How it showed.** With every ledger on an old disk and no archive, Harrowgate stayed open although a follower had heard from it in the lost period.

| Case | Cause | Fix |
| --- | --- | --- |
| The loss was under a second. | A follower kept one head a second. It also showed that only once a later one had come. | It keeps every heartbeat, and shows the last as soon as a new stream begins. |
| The replicas restarted again before a follower reached them. | The jump in time was only in their memory. | Each writes it to `outages.json`. |
| The disk was from between two overlapping rotations of the ledger's key. | The second handover was signed by a key which that disk knew as replaced, and so perhaps stolen. | A replica hands out each handover signed by the key that it did replace. |

Believing a replaced key for a while was rejected, since its thief could then close Harrowgate. Storing the jumps in the tables would have had to wait for a protocol version.

**Cost.** A follower makes ten small writes a second, in place and with no sync. A ledger replica syncs one small file after each election.

**What is left.** A loss after the last heartbeat has no witness. A leader that was refilled by a copy [now asks the others](a-refilled-leader-missed-a-loss.md). A replica knows which key a rotation replaced only until it restarts, and followers ask at once.

**Tests.** `a_new_stream_shows_the_very_last_head_even_if_its_own_time_is_earlier`, `a_loss_can_still_be_shown_after_the_replicas_have_restarted_again` and `a_disk_from_between_overlapping_rotations_can_be_shown_each_later_key`.
