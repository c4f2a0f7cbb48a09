# One officer took wallets' coin as fees

- **Topic:** Banks

**Found by** a model that tested release 0.4.0 from outside.

**How it showed.** The operator sent fees to its own wallet, and raised the price a millionfold. Stock wallets sign the price that a node quotes, so ten payments of 1 coin gave it 210 coins.
By reading, it could also replace every confirming participant with a key of its own.

**The cause.** Each power had been judged alone, and alone neither takes anything.

**The fix.** Under protocol version 5, a new account for fees, any rise of the price and any change of confirmers are requests for the approver. Before the activation the API turns them away.
A bound on each day's rise was proposed instead, but it only slows the theft.

**The test** is `no_method_lets_one_officer_take_money_or_decide_who_confirms`.

**The cost.** It now takes both officers to remove a participant that has stopped the chain. Between an upgrade and its activation nobody can, so activate first, with `--gone` for that participant's verifiers.
