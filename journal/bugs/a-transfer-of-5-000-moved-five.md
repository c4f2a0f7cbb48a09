# A transfer of `5.000` moved five coins

- **Topic:** Banks

**Found by** a model that tried suspected losses on real processes.

**How it showed.** On a chain with two decimal places, `bank transfer 5.000` moved five coins, and `operator pay-in 250.000` asked for 250. `init` already refused such text.

**Cause.** The commands dropped trailing zeros before anything judged the number of places. Harrowgate sees only the value.

**Fix.** Every command refuses an amount whose point could group thousands and that ends in 0. With another last digit, a chain of two places already answers `amount_too_precise`.
Refusing all such amounts, as `init` does, would refuse most amounts of a currency with three places, and a command does not know the chain's.

**Cost.** A script that writes three places must drop its trailing zeros. On a chain with more than two places, `1.234` is still a little over one coin.

**Test.** `coins::tests::nothing_is_rounded_or_guessed`.
