# The page inferred what it could have asked

- **Topic:** The operator's tools and the manual

**Found by** a model that used the page in Chromium, on a devnet with faults. Most of these took one fact for another.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A refused withdrawal did not say that a retry had paid its ID, so support could tell a customer to pay again. | The node looked for another settlement only after a revert, and only for the first leg. The page stopped asking once a hash had ended. | Each leg of a refusal or a revert has one of three answers: settled by another transaction, not settled so far, or not known here. The page asks until every leg has settled. |
| A node that was behind when every ledger stopped said that Harrowgate "is running". | The page took "a peer knew a higher head" for "a peer hears Harrowgate". The node rightly remembers the first for the whole outage. | The node says whether a peer has named a head in the last 3 s. That it lacks blocks is a sentence of its own. |
| After a restart in a stall, a proved block read "Not yet". | The page took a missing time for a missing proof, and a node that replays the log has no times. | The story says whether the block is proved. |
| Nothing mentioned a restore. An undone payment read as if it had never been sent. | The page read the recovery number only to ask again. | A line under the verdict names a restore or a forced recovery, and so does a search that finds nothing. |

Looking for more of the second kind found two. A node that reached no other called the chain stalled, since its roll call found every replica down; it now says that it cannot tell.
And a node that heard both groups but lacked committed blocks had no verdict of its own; it now says `Behind`.

Smaller faults were fixed too. Close did nothing after an empty search, since the address did not change. The Nodes panel was clipped at 360 pixels. A result took no focus and was not announced, and one message said "cannot tell" twice.
The live region is a line of its own, since a screen reader would otherwise read out every hash at each step.
Our first fix for phones passed its test, and a screenshot then showed a refusal's reason set one letter to a line. The bar beside it had taken all the room, so a phone now leaves that out.

**Tests.** In Chromium, in `tests/page`. Every panel is checked at 390, 360 and 320 pixels. The verdict `Behind` has no test of its own.

**Cost.** An open story of a refusal asks every 2 s, and each time the node searches its index once for each leg, of which there are 64 at most.
