# An election after a lost site

- **Topic:** Replication
- **Summary:** The silence that ends a leader follows the usual round trips, the longest log stands first, and a far voter holds its answer back until it agrees.

**The problem.** The sites are 20, 70 and 90 ms apart, with voters placed 2+2+1. After the leaders' site was lost, the first vote came 0.68 s later, and the lone far voter usually won. A block that is sealed meanwhile starts its proof only when the log serves again, so every millisecond shows in the wait.

**The limit** is 0.52 s until the new leader serves: 250 ms of silence, and 90 ms each for the pre-vote, the vote and the first commit.

## Where it went

`scripts/lost-site` showed the same times as 20 machines had. The split is counted from the rules, and the last two columns were measured, all in ms.

| Winner | The last message's way | Silence | Pause | Pre-vote | Stands | Serves |
| --- | --- | --- | --- | --- | --- | --- |
| Before: the far voter, in 11 of 11 runs | 35 | 250 + 2 × 90 | 100 | 90 | 672 to 682 | 865 to 876, with warm connections |
| After: a near voter | 10 | 250 + 2 × 20 | 100 | 90 | 515 to 539 | 700 to 736 |

1. **The silence grew with the loss.** It allows two round trips to a majority. Once the near voters were gone, that was 90 ms, where it had been 20. The lost voters' silence says nothing about how late the leader's messages may be.
2. **Equal voters stood in the order of their sites' names,** and `north` comes before `west`.
3. **A voter with a shorter log could stand first.** When every survivor is needed it must be refused, which costs a turn of 130 ms.

We had guessed that the voters' judgement of a slow leader was too slow, since the logs showed them deserting it at 0.7 s. That only happens to end at the same time.

## The changes

- The round trip in the silence is the one that was usual, plus the time by which a majority is now late. An overload or a stall of the voter itself still lengthens it. A leader that freezes in a calm group was already replaced after these 390 ms, so a false election is no easier.
- After a silence, the longest log stands first. Probes carry each log's end, and have had 250 ms to do so. That is normally the voter nearest to the lost leader. The rule does not apply to a leader that is deserted or resigns, since the reports are then stale, and each voter would take its own log for the longest.
- Among equal logs, the site with the most voters goes first. Measured distances were rejected for this: voters and groups would disagree whenever two are close, and then stand at once or part their leaders.
- A far voter now gives the leader up later than the candidate does. A refusal would cost the candidate a pause of 190 to 380 ms, so the voter holds its answer back until it hears the leader or gives it up.

A voter of an earlier release sends no log's end, and refuses at once. During an upgrade an election may so take one more attempt.

## What is left

| Over the limit | ms | Why it stays |
| --- | --- | --- |
| The pause before the first stands | 100 | It is part of the margin against false elections on busy machines. |
| Two usual round trips, and the last message's way | 50 | They cover one lost packet. |
| A far voter whose log is shorter | 90 | It refuses the first append, and its hint finds the place. |

The first caller then has its answer one commit later, at 0.82 to 0.86 s. Taking commands before the term's first entry has committed would not help, since openraft sends a follower nothing more until it has answered the first append.
