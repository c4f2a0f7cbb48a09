# A replica that is late but looks well

- **Topic:** Replication
- **Summary:** A replica that is later than its own best serves feeds only as a last resort.
- **Overturned by:** It now compares itself with its peers: [slow-leaders](slow-leaders.md)

**Problem.** At 100,000 a second on separate machines, 11% of sends were turned away for 40 s while every block was proposed on time.

I first suspected the log's hash index, since this was the run with 40 million behind it. But only some rpc nodes were shedding. One was 5 s behind the log with
two thirds of its executing thread idle, so it was not slow but starved, and the second builder was late too. One log replica had taken records at three quarters of the rate
of the others, while the leader's machine lost over a core to its host. Which replica each follower read from was not recorded, so that link is inferred.

A follower leaves a source that fails or is silent, and this one was neither. A replica counts itself in touch if it has applied nearly all that it knows to be committed,
but it learns what is committed through the same slow stream.

| Option | Verdict (argued) |
| --- | --- |
| A follower compares stamps with its own clock | Clocks need not agree, and a follower that is itself slow would change source for ever. |
| An rpc node compares the feed with its appends' answers | Builders and verifiers have no such signal. |
| The leader tells a replica that it is behind | Through the same slow link. |
| A late replica counts as out of touch | If the whole group is slow, nobody could read the log. |
| **A replica compares each entry's delay with its own best, and serves only as a last resort while late** | Chosen. It is only a hint, and reuses the rule that keeps followers off the leader. |

A test with a throttled link shows the replica turning followers away and taking them back. **It has not been run at 100,000 a second.** The next run there, which lacked it, failed
in a way that it might not cure: one rpc node was 10 s behind and its appends timed out as well, so its own network was the likelier cause.

## Restarts under the same load

An rpc node took 15 to 17 s to restart at 50,000 a second, and a builder 5 to 8. I guessed that its table of open transactions was the limit, and made the inserts parallel.
A profile then showed that thread a quarter busy, and the change was dropped. The time is 3 s to read back the history's journal, 1.4 s for the state, and then
executing about twelve blocks and all that arrives meanwhile. A builder calls itself ready before that last part, and an rpc node only after it. The journal is now half as large.
Opening it beside the state would save 1.4 s more, and still miss 10 s; [deriving the blocks in flight together](checkpoints.md) is what would meet it.

## Since then

A replica now [compares itself with its peers](slow-leaders.md), and no longer with its own past. Under an overload every replica was later than it had been, and each
sent its followers to the rest. Against the median, only a minority can be late.
