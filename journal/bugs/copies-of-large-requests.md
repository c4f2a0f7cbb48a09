# Copies of large requests filled the links that had delayed them

- **Topic:** Links and followers

**Found by** two models, which saw it as two bugs. One tested narrow links, and one cut off a distant site.

**How it showed.**

- With the builders' links capped at 4 Mbit/s, 100 transactions with 6,000 legs took a median of 40 s to become final, against 16 s under protocol version 4. Three runs of 22 stalled for over a minute. The legs are 2.2 MB, and cross the link twice, as a prediction and in the commit.
- Five replicas of the log at three sites took 100,000 records a second, with the far link capped at 1.4 times that load. When the leader's site was cut off, almost nothing was taken for 9 s, and 417,000 copies were replicated.

## The causes

We logged every attempt of a run on the narrow link. In one that took 56 s, the lead sent its 2.2 MB of predictions six times, and then began its 2.4 MB commit six times. In one that stalled, the two builders had handed 31 and 111 MiB to their sockets.

1. **The rule for overlapping calls counted entries, and not legs.** A block's last call does not wait for the call before it, and repeats that call's entries if they are at most 512. Here they were 91, with 60 legs each.
   Before version 5, a block's end added no entry, so there was no such call. That is the regression.
2. **`Group::call` took a queue for a loss.** It spared an attempt whose bytes were moving. But one that waits behind another on the same connection does not move, so after 100 ms it was copied to a second replica, and after 1 s sent again.
   Each copy lengthened the queue. Appends have 24 KB, which is below the size that gets receipts, so they never counted as moving at all.

The first guess was that the order in `Question::Close` was large. It added 1.8 KB to the call.

## The options

| Option | Result |
| --- | --- |
| Longer timeouts for larger requests | Already there, as 1 ms for each 4 KiB. A request's own size says nothing of the queue ahead of it. |
| One small call finds the leader, and a request is still repeated after 1, 2 and 4 s | A prototype on the far link recovered a second later than the next one, and made 58,000 copies. |
| The same, but a request goes again only to a new leader | That prototype recovered in 3 s, with 3,000 copies. But a lost reply would cost a call its whole limit, which is 16 s for a commit. |
| Count the progress of earlier calls on the connection as a call's own | Argued only. It still repeats everything when a new leader's first commit takes over a second. |
| **The third, and the caller asks whether the callee still has the call** | Chosen. The question follows the request on the same connection, and its answer follows any reply, so it is exact. It also shows that a slow leader is within reach. |

Requests of up to 2 KiB are still hedged. They cost no more than asking who leads, and save that round trip after an election.
A node of release 0.5.0 ignores the new question, so beside one a lost reply costs the call's limit. On TCP, a reply is lost only with its connection, which the caller sees.

## What each change gains

These ran on a shared 32-core machine with a load of about 50, so trust the ratios. The new builds were unoptimised test builds. Each figure is one run.

| 6,000 legs at 4 Mbit/s | Time until all are final |
| --- | --- |
| Before | 56 s; stalled for 60 s |
| No repeats on a guess, alone | 16.6, 16.7 and 17.5 s |
| And overlaps counted in legs | 11.0, 11.0 and 14.4 s |

Two crossings of the link and one proof take 11 s, so that is the floor. The second change was not measured alone; version 4's 16 s stands in for it.

For the far link, a throwaway program ran five log replicas at 20, 70 and 90 ms from each other, with the farthest capped at 220 Mbit/s. It offered 100,000 records of 195 bytes a second for 16 s, and cut off the leader's site after 6 s.

| | Shed | In doubt | Copies replicated | Median wait back under 130 ms |
| --- | --- | --- | --- | --- |
| Before | 515,500 and 597,750 | 178,000 and 197,000 | At least 239,000 and 274,000 | Not within 10 s |
| After | 3,375 and 0 | 0 and 0 | 2,500 and 3,400 | 5 s after the cut |

What remains is the election, of 1 to 1.5 s, and the backlog that it leaves on a link with 40% to spare.

**The tests** count arrivals. Without the fix, 50 requests arrived 2,151 times around a 3 s election, and 20 arrived 1,183 times beside a leader that took 3 s to answer.
