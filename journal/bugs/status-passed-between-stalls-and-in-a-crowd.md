# `kestrel status` passed between stalls, and while wallets were turned away

- **Topic:** Admission and load

**Found by** a model that polled `kestrel status` each second, and by reading the list of problems against the known outages.

With the provers paused for 4.5 s of every 7, nearly nobody was paid for 31 s, and `status` passed in two gaps. With the builders paused by turns, 41% of sends failed, and no failing spell lasted the 10 s that the alerts wait for.
A node that turned wallets away before they signed reported nothing at all.

**The cause.** One good block cleared the problem. And the list knew only of the gate for sends, and of no front.

**The fix.** A stall or an expiry that comes back within 10 s stands until it has stayed away for 10 s. A single stall still ends with its first good block, so scripts that wait for `status` lose no time.
An rpc node or a front that has turned new payments away for 10 s reports `wallets_shed`, which fails `status` and raises `RefusingWallets`.

In the finder's run, `status` still passed between the first spell of expiries and the second, when nothing showed yet that they would return. It then failed until they had ended.

**Tests.** `a_problem_that_comes_back_at_once_stands_until_it_has_stayed_away` and `a_node_has_a_problem_once_it_has_turned_wallets_away_for_a_while`.
