# A backlog over its limit stopped the chain

- **Topic:** Rules of the chain

**Found by** a model that tested amendments from outside, on real processes.

**How it showed.** With 50,000 payments draining through full blocks, the operator lowered `backlogRecords` to 10,000. That block committed, and no later one did. Neither another amendment nor a restart helped.
Raising the limit failed too. A node that was away while a block took over three times its parent's limit never became ready again.

**Cause.** A follower read at most three times the tip's `backlogRecords` past its head. That was sound while the limit was constant. Its one escape was for execution that had run out of records, and two other waits also need more of the log:

- A builder opens no block until the log's time has reached the parent's timestamp, and takes that time from the last record that it has read.
- A node that is behind has no hold list for a committed block, so it waits at the block's first question until it has read the whole range.

**Fix.** The limit is now only for reading on a guess. A node always reads the range of the next commit. With no commit waiting, and Harrowgate's head equal to its own, it reads up to the latest end that Harrowgate allows at the time of its last heartbeat.
Those records are uncommitted, so the log has bounded them itself. That time stands still for a node that is cut off, so its memory stays bounded. The old escape is gone. No rule has changed, so a chain that had stopped moves again as soon as its followers are upgraded.

**Rejected.** Adding the two waits to the escape would have left three more: a restarted rpc node is not ready until it has read the log's end, a report of a forged record may lie anywhere in the backlog, and a restore can leave any number of records past the head.

**Cost.** After the limit is lowered, followers hold the old backlog until it has drained, as they did just before.

**Tests.** `scenarios::backlog` in the builder's simulation. Three of them failed before the fix, and the fourth holds the bound. The simulation had missed this because it fed every node the whole log, whether or not the node had room.
