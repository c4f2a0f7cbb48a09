# A batch is judged in order, by one function

- **Topic:** Wallets and the public ports
- **Summary:** One function keeps a batch's order, a rejection is confirmed before anything passes it, and a shed send stops the rest.

## The problem

Six fixes to batches had each added an exception to the one before, and two more bugs were then found in release 0.5.0 by a model that checked a recorded load against the promises.

| Bug | How it showed | Cause |
| --- | --- | --- |
| A batch went on past a doubt about a rule | The operator lowered the price, and Harrowgate was away for 4 s. A batch funded a wallet at the new price and paid from it. The funding was in doubt, and the payment got its hash and was refused for good, in 4 of 4 runs. | A rejection counted as decided as soon as it was made. It was confirmed in a later step, after the following sends had been appended, and that step could turn it into a doubt. |
| A batch rejected the wallets whose funding it had shed | With a full log, a payroll's 400 fundings were shed, and the 400 payments behind them got `insufficient_funds`, which says to sign again. It showed in 3 of 3 runs, and 69 times under load. | A shed send held back only its own sender, and a rejection for funds was taken back only behind a send that was still to be appended. |

The order was kept by five pieces that each knew some verdicts: `Gaps`, `not_behind_suspects`, `stop_at_doubt`, `reopen_unfunded` and `Order`. The judge had two slow steps, and three lists of strings said which rejections needed what.

## The decision

- **One slow path leaves each send decided or in doubt.** It judges, checks Harrowgate's head if the verdict rests on that, judges again, and then has the log rule out a copy. So nothing that the batch has counted on can change later. A rule that turns out to be lifted now lets the send pass, where it used to be in doubt.
- **A rejection's reason is an enum,** and one exhaustive match says what each rests on. The rules that need state are pure functions of the send and of its sender's `Standing`.
- **`Order::next` alone says what may happen next:** append this range, judge that one, or nothing. No send passes an undecided one, and the first that is shed or in doubt stops the rest.

## What follows a shed send

| Option | Why not, or why |
| --- | --- |
| Shed only the rejections for funds behind it | It is the smallest fix, and ends both reports. But a wallet that has coin, and is to get tokens from the shed send, is still accepted, reverts and pays for gas. And while execution waits for Harrowgate, a wallet with too little coin is accepted on credit and then refused. |
| Let plain transfers that their own funds cover go on | A transfer cannot depend on another sender, if its funds cover it. But two of one sender can each be covered and not both, so the judge would have to give every balance to the front. |
| Shed everything behind any shed send | In an overload, a busy sender's later nonces are shed as early until it has resent the first. Most large batches have such a send, so they would be cut short at once. |
| **The same, but for a send that is shed as early** | Chosen. Sent alone it would be queued, and so could not run in its place either: nothing behind it can count on it. If the batch also has a send of that sender that passes, the nonce may not be missing after all, and the batch stops there. |

Only the chosen option was built. It costs something in an overload, because a client that is being shed also has its undecided sends shed, and each of those now ends its batch.

To see how much, one test build had a switch that let other senders pass a shed send, as in release 0.5.0. The generator offered 40,000 a second in batches for 25 s, to two rpc nodes in a cluster on two cores. Other work kept the machine's load between 110 and 220, so the figures are rough.

| Behind a shed send | Accepted, of 1,009,735, in three runs | Shed for an earlier send | Shed as undecided |
| --- | --- | --- | --- |
| Other senders pass | 158,736; 178,508; 157,261 | 0 | 1,274 to 3,155 |
| All are shed | 140,449; 129,272; 162,314 | 47,173 to 80,792 | 2,227 to 3,146 |

The median is 12% lower. We had guessed that undecided sends were too rare to matter. They are under 2% of what passes the gate, but for each of them 20 to 30 others were shed whose signatures had been checked already. That count includes the batches that stopped at an early nonce.
Wallets that send one by one lose nothing. The way to win it back is to leave fewer sends undecided, for example by waiting longer than 5 ms for the pending block, and not to let others pass them.

## Other costs

- A send behind a rejection waits for the log's fence, which it used to overtake.
- A later round judges only the sends up to the next one that passes. Judging them all, as before, would now have fenced the log in every round for rejections that were then thrown away.
- While the log has no room for large sends, the small ones behind one in the same batch are shed. Other batches in the same append still get in.

## What reading the code turned up

Three more sends could be overtaken, and none can now: one that may have ended in a block which is not in memory, one whose rejection the log could not confirm, and a whole group whose signatures could not be checked. The second has a test; the first follows from the same predicate, and the third has none.

## Release 0.5.0

Its rpc nodes confirm only in the second step, and its fronts ask for both. So `Step::Confirm` stays on the wire for one release. A new node treats both steps alike, and a new front asks the second only about what is left unconfirmed, which with a new node is nothing. Reasons still travel as strings.
On real processes, a batch with a repeat, four kinds of rejection and a funded payment got the same answers from all four pairs of a front and an rpc node of the two releases.

## Tests

`every_short_batch_gets_the_answers_of_a_client_that_sends_one_by_one_and_stops` plays all 16,807 batches of five sends of seven kinds, cut into two waves at each place. `batch_order.rs` has the two bugs, at an rpc node and at a front. Each of the new tests failed in the test build with the two old rules put back.

Two tests had asserted that another send is taken behind a shed one. They now put that send first, and the opposite is asserted for the old order.
