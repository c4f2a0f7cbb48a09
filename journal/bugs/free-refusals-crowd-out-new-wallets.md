# Wallets that pay nothing timed out heavy calls, and gave new wallets a price floor

- **Topic:** Rules of the chain

**Found by** the model that wrote [the income for heavy work](../an-income-for-heavy-work.md), which took both for limits. A review of the promises counted them as bugs.

**How it showed.** Twenty wallets kept sending the heaviest transactions, which were refused and so cost nothing. Every other wallet's heavy call then got `deferred_too_long`, however short, for as long as they went on.
And five wallets could leave over 262,144 tombstones. Those never expire, so from then on any new wallet with over eight refused transactions got a price floor.

**Cause.** Both rules forgot who had used the resource. A refused sender went to the back of the one line and had a whole turn again, and the sender that lost a tombstone was whichever came last.

## The fix, in protocol version 3

[Four lines](../../docs/chain.md#turns) replace the one. A sender's line follows the work that it has had since it last paid, and a first try is short while many wait.
A wallet that pays nothing so gets under a second of work ahead of others, once, and a short call passes long ones that have not been found out yet. The first three lines share the budget,
because with strict priority one wallet's stream of short paying calls would starve every long one.

When the room for tombstones is full, [the sender that takes most of it](../../docs/chain.md#one-outcome-for-each-hash) loses one, as in the queue. The bound on memory is the same.
We had feared that this would put the floor on a bank's payroll. It does not, since what a sender has earned by paying takes no shared room.

**Tests.** `unpaid::wallets_that_pay_nothing_cannot_make_a_heavy_call_time_out` and `a_flood_of_refusals_gives_no_other_wallet_a_price_floor` were expected to fail, and pass unchanged.
The other tests in that file have 200 wallets, the heaviest calls, a flood that pays, a flood that comes second, and checkpoints.

**A mistake in the first fix.** It made tries short whenever many waited. A model that tested it from outside sent a burst of 60 paying calls of 45 ms, which release 0.2.0 ran in full, and 25 timed out.
`a_burst_of_calls_that_pay_runs_as_in_version_2_even_after_a_refusal` shows it. The second fix made tries short only after refusals, so that
[long calls that pay timed out short ones](long-calls-that-paid-timed-out-short-ones.md). Tries are now refunded instead.

**Cost.** While many wait, a call of over 40 ms wastes 44 ms in two tries. A sender whose refused calls took 400 ms in all waits behind everybody until it pays for a transaction.
A wallet with no history and more tombstones than any flooder can now get a floor from a flood that comes after its refusals. The weights were not measured again.

## What no rule can end

A refusal is free, an address is free, and both time and memory are bounded. Each of these has a test in `known_issues` that is expected to fail.

- **The first wave.** Take twenty-one new wallets whose calls do the same half second of work, and differ only in whether the last instruction makes a bad leg. The free income runs about eight of them in 30 s.
  No rule can tell them apart without running them, so whichever it leaves out may be the honest one. Only a wait with no bound, or a fee for a refusal, would end that.
  The wallets can come again after paying for one transaction each. Remembering them for longer gains nothing, since the same fee moves their coins to new addresses.
- **The largest of a crowd.** Refused bytes must never run, and telling each from a new transaction takes memory for each. If enough wallets that look alike fill any fixed room, one of them must lose a tombstone that it would have kept alone.
  A cap that depends on the sender alone would end that in name, by giving every new wallet's first payroll a floor even when there is no flood.

## A single credit would not end them

A model that reviewed release 0.3.0 proposed one credit for each sender, earned by fees or a deposit, in place of the lines, tries and refunds. Heavy calls with credit would run first, by price.
We argued it against the flood tests, and did not build it.

- In all three open tests the victim is a new wallet, with the balance and the price of every flooder. All would have no credit, so all three would still fail. It would help a wallet that has paid or deposited.
- Among wallets with no credit it has no short tries, as version 2 had none. `a_shorter_call_gets_past_the_first_wave_of_a_flood` shows that a new wallet's short call then times out.
- It would delete no rule, since blocks of version 3 must still derive. And a higher price buys nothing today, which wallets are told.
