# Rejections in one commit

- **Topic:** Wallets and the public ports
- **Summary:** The fence pauses only while appends are being voided, and the leader earns its rounds.

**Problem.** [The fence](a-fence-without-a-clock.md) made a rejection safe without a clock, but slower than in release 0.3.0: 40 ms where that took 11, and 150 ms in a stream of twelve a second, where it took 69.
The time went to two commits, a pause of 20 ms between them, and rounds that started 200 ms apart. None of the three is needed for safety.

| Option | Result |
| --- | --- |
| Never pause | The earlier entry measured it: half of the sends of a node 150 ms away were in doubt. |
| A barrier that voids only the rejected hashes | Not built. Since full nodes no longer reject, it would not starve distant nodes as it once did. But it needs a new command, and a set in the replicated state. |
| Space rounds by 20 ms | Not built. Anybody can cause a round for free, so an idle log would write ten times as much. |
| **Pause only while appends are being voided, and earn rounds** | Chosen. |

**One commit.** While there is no pause, the leader proposes the mark and a barrier at the mark that it expects, together. Afterwards it compares the barrier with the mark that was really written, and commits another if it is lower.
Raising a barrier is always safe, so nothing rests on the guess or on the order of the two commands. The replicated state and its commands are unchanged.

**A trap.** A node reports its round trip without the time that the leader took, so a near node reports nothing. With rounds back to back, its retry would arrive just behind the next barrier, every time.
So a void append now sets the pause to twice its whole time, and to at least 20 ms.

**Earned rounds.** The leader earns a round every 200 ms, as before, but saves up to 600, and earns another for each ten records. So over any long time a flood of rejections adds no more to an idle log than it did,
and beside real traffic a rejection never waits for its turn.

**Cost.** An append that is in flight during a round without a pause is void, and takes one more round trip. Before, only a node that had been idle paid that.

These are medians in milliseconds, from one run of each release build with three log replicas, on four cores of an idle machine. The calm rows have about ten sends, and the others 72.

| | Before (312a109b) | After |
| --- | --- | --- |
| Accepted, when calm | 3.1 | 3.7 |
| Rejected, when calm | 26.5 | 3.7 |
| Accepted, beside 12 rejections a second | 3.6 | 3.7 |
| Rejected, at 12 a second | 121.9 | 15.0 |

In the stream, each acceptance is probably void at first, since its node has been idle, and that starts the shortest pause.
