# Long calls that paid timed out short ones

- **Topic:** Rules of the chain

**Found by** a model that tested [the turns of heavy calls](free-refusals-crowd-out-new-wallets.md) from outside. Release 0.2.0 has it too.

**How it showed.** Twenty wallets each sent one paying call of 270 ms. Five calls of 1 ms behind them all got `deferred_too_long`.

**Cause.** Only a short try finds a short call, and tries were short only after refusals, because they had taken half of the room of an honest burst.
Reading the rule showed a second way: a sender kept its turn for a whole cut while its calls were short, so fifteen wallets with many short calls did the same.

**Fix.** The two aims conflicted only because tries and calls shared one budget. Tries are now short whenever over three senders wait, and a call that pays has its tries refunded.
A burst so costs the budget what it did in version 2, and no rule has to guess whether there is a flood. A turn in the first line ends after 4 ms.

A refund is [bounded by the call](#an-overload-ran-fewer-calls), and gives no cut more than the highest income. Without that cap, wallets could be refused at leisure, and then all run at one cut for nothing.

| Not chosen (argued) | Why |
| --- | --- |
| Short tries after a long call | A short call after each long one turns them off. |
| Short tries once the backlog will not fit | Calls that just fit, and then one long one, leave no time. A margin would take room from a burst that fits. |
| Each try gets an equal share of the 30 s | Twenty long calls would all be given up late, and hardly any would run. |
| Order by gas limit | A payout of 1 ms has as much gas as a call of 200 ms. |

**Tests.** `unpaid::long_calls_that_pay_cannot_time_out_a_shorter_one` and `wallets_that_pay_for_many_short_calls_cannot_time_out_anothers` fail without the fix.
`a_burst_of_calls_that_pay_runs_as_in_version_2_even_after_a_refusal` is unchanged, and `tries_that_were_saved_up_give_no_cut_more_than_the_highest_income` guards the cap.

**Cost.** Paying calls that are just too long for a try take about a quarter of a core on each follower, in place of an eighth, and so up to twice as long at each cut.
A chain whose gas already earns the highest income has little room for refunds, and there such calls have down to half of the room that they had.

**Still open.** Calls of over 40 ms share one line, in order of arrival. When more of them come than 30 s of income can run, some must be refused, and the last are. Finer lines would move the 40 ms and waste more,
but no order helps a call that is as long as the others. `known_issues::long_calls_that_pay_cannot_time_out_another_long_one` is expected to fail.

## An overload ran fewer calls

**Found by** a model that tried to break this fix with honest bursts past capacity. Of 500 calls of 10 ms, 177 ran, against 252 on release 0.2.0. Bursts that fit ran in full.

**Cause.** The lines share the budget, so every call of a burst gets its short try long before most can run. A call was refunded only its own tries, and those of the calls that timed out took room for good.
The tries themselves are needed, since nothing else finds a short call among long ones. A guess that `prolong_calls_except` had a part was wrong: that is about calls between nodes.

**Fix.** Tries that are given up are counted together. A call that pays takes its refund from that sum, up to its own cost, or to what its own tries can have cost if that is more.
A flood that pays nothing gets no refund, and one that pays gets about twice the income at most, as it could before.

| Calls that ran, in the test's harness | Version 2 | Before | Now |
| --- | --- | --- | --- |
| 1,500 of 4.5 ms | 868 | 781 | 867 |
| 500 of 10 ms | 254 | 180 | 254 |
| 300 of 20 ms | 153 | 124 | 153 |
| 100 of 45 ms | 79 | 68 | 69 |
| 60 of 100 ms | 37 | 22 | 37 |
| 300 of 100 ms | 37 | 16 | 23 |
| 30 of 0.5 s | 8 | 6 | 8 |
| 100 of 0.5 s | 8 | 4 | 6 |

**Tests.** `unpaid::a_burst_that_cannot_all_run_in_time_runs_as_many_calls_as_in_version_2` has four of those rows. `refunds_at_most_about_double_the_work_of_a_burst` guards the bound.

**Cost.** The 500 calls take a follower 4.7 s of work in place of 3.7 s. A call of over 40 ms has two tries, so in an overload of those the tries can outweigh the calls that run, and the rest of the loss stays.
To end it, a refund would have to be twice the call's cost. A flood at the lowest price would then get three eighths of every follower's core, so we left it.
