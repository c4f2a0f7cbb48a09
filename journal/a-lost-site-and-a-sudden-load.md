# A lost site and a sudden load

- **Topic:** Wallets and the public ports
- **Summary:** The election after a lost site took under a second, and replication to the distant voter took the rest. The gate excuses no pause at the start of a load. Neither was changed.
- **Overturned by:** [warm-connections](warm-connections.md), for the slow link

Two runs at three sites and 150,000 a second [left these questions](where-the-time-goes.md#what-stood-in-the-way-then). The answers come from their logs and from counters that were read every 5 s, so each is of one run.

## Why the log stood for 5 s

We had suspected the election. These are the seconds after the cut, whose own time we know to about 0.2 s:

| Second | What happened |
| --- | --- |
| 0.8 | A replica at the nearer site had won. Its quorum now needed the one voter that is 90 ms away. |
| 1.1 | The follower at the leader's own site was in touch again. |
| 2.3 | The distant voter had acknowledged the new term's first entry, and the leader began to serve. The ledger's new leader took 0.8 s for this step, and the log's 1.4 s. |
| 2.3 to 5.3 | Commits took 1.0 s on average. The distant voter received 20 MB in the 5 s after the cut, where the load needs 24 MB each second. |
| 5.3 to 10.3 | Commits took 0.35 s, and later 0.15 s. The fronts had begun to shed, and went on into this period. |

The four blocks after the cut's own had 44,000, 78,000, 168,000 and 282,000 transactions. Neither replica was short of CPU, and their syncs took under 5 ms.

So the time went into replication over a link that had carried only probes until then. **We have not shown why that link was slow.** The likely cause is that its TCP connections were new: the leader makes the four for large appends when it first needs them, and each starts with a small window.
That would also explain why one machine does not show it, since the fault injector delays messages above TCP. A trial of the link, of up to 4 MiB, ran in the same seconds.

| Guess or option | Verdict |
| --- | --- |
| The new leader searches for the voter's last entry, one round trip a step | Wrong. The voter's refusal carries a hint. |
| Connect to every voter ahead of time | Argued. It saves two round trips, or 0.2 s. |
| More connections, or a larger first window | Not tried. The development machine's kernel cannot delay packets, and a change to replication should not go in unmeasured. |

The next step is to sample `ss -ti` at the new leader during such a cut.

## Why a step from nothing to the full rate was shed

The log took 87,000, 109,000, 124,000 and 129,000 a second in the first four blocks. The slowest acceptances, of about 1 s, were in the second second. The distant site's fronts shed the most, and for longest. The next run began with the same step, and shed nothing there.

The gate [excuses a pause](a-backlog-after-an-election.md) by what the server has fallen short of its usual pace, and at the start of a load it has no such pace. Its limits also follow a rate that is averaged over 2 s, so they are low at first.
In the gate's simulation, with 25,000 sends a second and 200 ms to the log:

| The log pauses for | Shed, under a steady load | Shed, as the load begins |
| --- | --- | --- |
| 1.0 s | 0 | 0 |
| 1.1 s | 0 | 19,000 |
| 1.6 s | 0 | 34,000 |

So a slow first second, which new connections to a distant site can cause, starts the shedding. The simulation recovers within 3 s, and the real fronts took up to 10, so it does not show everything.

This is a weakness of the product, and it stays. In a load's first second the gate cannot tell a pause from an overload, so excusing one would let every sudden overload queue for 2 s longer. That trade needs the overload benchmarks, which we had no time to repeat.
