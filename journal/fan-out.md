# Fan-out of the feeds

- **Topic:** The log and its followers
- **Summary:** In a large cluster, one level of rpc nodes relays the feeds.
- **Overturned by:** Trust in relays: [signed-feeds](signed-feeds.md)

**Problem.** A large cluster has 440 followers, and each needs every record. At 100,000 tx/s the log is about 20 MB/s, so four
replicas would send 2 GB/s each.

Only the chosen design was built; the rest is argument.

| Option | Verdict |
| --- | --- |
| Every follower on a replica | Kept up to 96, where a relay would only add a hop. |
| Gossip | Duplicates and uneven delay, for a stream that is already ordered and resumable. |
| A relay role | One more thing to deploy and size. |
| Any follower relays | A verifier would take the log's order from a builder or from another participant, which are the parties that it checks. |
| A deep tree | Needed only past about 530 followers. Every level adds delay and a way to form a loop. |
| **One level of rpc nodes, chosen from the topology** | No coordination. Past 528 the replicas gain one relay for every 33 followers. |

- A relay reads each feed a second time and does not pass on its own input. Otherwise its followers would wait whenever it was replaying.
- A relay makes no heartbeats of its own, so its silence means what its source's does.
- Going back to a better relay by dropping the stream and trying would cost 0.5 s each time the relay was still paused. So the
  follower probes beside the stream in use.
- A relay refuses other relays. Two nodes with different topologies could otherwise pass one heartbeat back and forth for ever.

**Measured**, one run each of `kestrel devnet --demo` with five replicas in each group, on one overloaded 32-core VM. Rates are for an idle chain,
so they count heartbeats only.

| Followers (builders, rpc nodes, verifiers) | 105 (5, 20, 80) | 440 (20, 300, 120) |
| --- | --- | --- |
| Log streams on the replicas | 37 | 52 |
| Of those, on the leader | 0 | 0 |
| Log leader sends | 4.8 kB/s | 4.9 kB/s |
| Ledger leader sends | 7.5 kB/s | 7.4 kB/s |

The 15 extra streams are the 15 extra builders. With two relays killed and two paused, the replicas had 59 streams within 3 s, and 48
once the paused two were back.

**Surprise.** While the whole cluster starts, no relay is ready, so followers go to the replicas: 355 streams, 100 of them on the leader.
Six seconds later they had all moved.

**Not measured.** Relays under load, and what a relay's death costs in latency.
