# Reads that write nothing

- **Topic:** The log and its followers
- **Summary:** A linearizable read asks a vouching majority for its ballots, and writes nothing.

Every linearizable read waited for a Raft entry. That was simple, and safe under [the bad-disk rule](bad-disk-rule.md) for free. Then reads of the head became common: each rpc node checks it
for its clients up to 200 times a second, and every follower's watchdog asks both groups. Each check was an urgent entry, with a sync on five disks. It also closed the batch of routine
commands early, and made every follower apply at once.

| Option | Verdict |
| --- | --- |
| A lease | No safety promise may depend on a clock. |
| openraft's own read index | It counts a plain majority of heartbeats. A follower that has lost its disk has forgotten its vote, and would confirm a deposed leader. |
| Wait for the next entry, whichever it is | It costs nothing under load, but up to 100 ms on an idle group. |
| Hold heartbeats back, as acknowledgements are | The same result as the next, but through Raft's queue on every follower, which a slow sync of a vote blocks. |
| **Ask for ballots, and count a majority that has rejoined** | Chosen. |

The argument is a reduction, so the model did not have to change. A follower that has the leader's ballot would acknowledge a new entry, and the same answers would commit it. The model
shows that no such commit contradicts another. So no later leader had committed anything when the round began. Any other quorum would need the roll call too. That happens only
just after a power cut, so such reads still commit an entry, as does any read whose round fails.

Two details were nearly wrong:

- The read's index must be the leader's last *commit*, not what it has applied. A follower can apply an entry first, and show it to a client.
- Followers hear of routine commits only every 15 ms, which the urgent entry used to cut short. So a follower that reads passes the leader's answer to its own Raft as a heartbeat. The other followers are not woken.
