# Nodes follow a move of the archive by looking after they write

- **Topic:** Operating
- **Summary:** Both places are marked, and each call looks for a new mark after it acts.

**The problem.** A move was a procedure: copy, edit every config, restart every node, and copy again. [One that missed the rpc nodes](bugs/a-move-of-the-archive-missed-the-rpc-nodes.md) passed `status`, and 99 of 201 transactions then had no answer.
The place that was left held a valid older history, so a restore from it lost data and exited with 0.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Keep the procedure, and add a mark | Between the first restart and the second copy, neither place can restore the chain. A node can still be missed. |
| The command tells each node, which records the place on its disk | It misses a node that is down, one that gets a new disk, and an old host that nobody stopped. That last one would go on claiming epochs in the old place. |
| Keep the URL in each group's replicated state | A restore and a stopped chain have no such state, and an rpc node would depend on a group to find its history. |
| Nodes poll for a mark, and the command waits for longer than that | A paused node outlasts any wait. |
| **Every call looks for a new mark after it has acted** | It costs one more request for each write, listing and miss. |

## Why it works

A writer stores its object and then looks for a mark. The command leaves its mark and then lists the objects. So one of them sees the other, whatever the delays, and no node has to be reached. A writer that sees a move under way writes to both places.
The old place is whole until the mark `moved`, and the new one from then on. So a restore always has exactly one place to take.

Marks are numbered and created only if absent. One object that is overwritten would have been simpler, but a put that lands late could then undo a later step.

**Claims needed more.** Only the old place may decide one. A node can win a claim there after the copy has passed, and die before it copies the claim. Another node would act on it, and it would vanish with the move.
Copying the claims once more between `moved` and `arrived` would close that gap, but a command that dies there would stop all archiving. So whoever reads a claim during a move copies it before acting on it.

**A mark is not trusted alone.** A node follows it only if the other place names the same move. An rpc node's keys may be limited to `history/`, so that folder has marks of its own, which replicas never read.

## What the first drafts got wrong

- A move had a random ID. Two commands at once could then leave the new place with one's mark and the old place with the other's, each leading to the other. The ID is now the two places and the mark's number.
- The copy replaced whatever the new place had. It could write a stale or damaged object over one that a node had just mended in both. It now creates only if absent, and compares again after any replacement.
- Moving a folder to a link to itself would have marked one place as both ends. A token now shows that first.
- A copy on which a second cluster had been started has a higher epoch, which would have stopped the live chain. Such a place is refused.

A model that tested the command on real processes then found three more:

- Moving back from a place with a decayed segment wrote that over the only good copy. The command cannot check a segment, so it now replaces only objects that are meant to change, and names any other difference.
- With the chain stopped, it moved an empty folder that had the archive's path, and exited with 0. It now refuses a place with no log.
- A move that was rehearsed on a drill moved the real archive. A running drill's nodes now refuse.

## Nodes that were moved by hand

Leaders used to ask replicas for the object that they had stored last. That cannot work for rpc nodes, which may not read it. Having each rpc node name its own last object was rejected too: that is usually its catalog, which an old copy also has.
Now every node stores a token, and the log's leader looks for it. The command uses the same call to check the new place before it marks anything.

**Tests.** `tests/moves.rs` in `kestrel-archive`, and `losing_every_disk::moving`. The seeded search runs the real code with three places, three nodes and two operators, each killed at random calls, while calls fail, lose their replies or land late.
400 seeds, in which 1,910 moves ended, found nothing. Seven bugs were then planted, one at a time:

| Planted bug | First seed that fails |
| --- | --- |
| No look for a mark after a call | 0 |
| No write to the new place during a move | 0 |
| The new place is used while it is `incoming` | 0 |
| The old place is used after `moved` | 0 |
| A claim is copied by its writer, and not by its readers | 43 |
| A random ID for each move | None of 400 |
| No second look at the old place before the new one is marked | None of 400 |

The last two need two commands within a few calls of each other, so those rules rest on argument.

**Left.** While a move is under way, uploads need both places. A copy that is made and put to use by hand has no marks, so only `--not-before` guards the place that it left.

## A stopped drill

A running drill refuses a move, but a stopped one has no node to ask, and its folder looks like the chain's own on purpose. So when no replica of the log answers, the command watches the archive for 10 s, and refuses if it grows.
That does not cover a drill and a chain that are both stopped.

## What a later tester found

| Finding | Cause | Fix |
| --- | --- | --- |
| The ledger's replicas were restarted with another folder while the log's leader stayed. `status` passed, and a restore lost 32 s of edits. Release 0.3.0 had caught this. | To spare writes, the token stayed the same while all was well. The leader kept finding the one that a node had stored before it moved. | Every round has a new token. The rounds are 10 s apart and not 5, which is about one write a second for twelve nodes. |
| The same with `url` and `second` swapped, or with a follower's folder missing. | The search for a token fell back to the second store, and a node that failed to store one was not named. | It reads only the first store, and names such a node. |
| After a move and the deletion of the old place, one flipped bit in `moves/2` made every restore refuse, while `status` passed. | A lost mark was thought harmless because the other place says the same. Running nodes look only for the next mark. | That mark is stored twice, and the log's leader finds the way anew in each round, as a restore would. |
| The second store could be the first under another name, by a link or by a move, so only one copy was left. | Only their names were compared. | The token that already told a move's two places apart now does so for the two stores, in the command and in each round. |
