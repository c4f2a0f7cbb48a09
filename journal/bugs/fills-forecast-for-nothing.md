# Fills forecast for nothing

- **Topic:** Admission and load

At 20,000 stock payments a second, the rpc nodes took 874 µs for each, where an earlier build had taken 623. In a profile of a run with fronts, the threads that speculate had over a fifth of an rpc node's time, which is far more than following the chain needs.

To save a round trip between sites, each round of estimates had begun to make a [forecast](../forecasting-for-estimates.md) whenever some leg was waiting. A forecast starts at the last sealed block, so it runs up to 40,000 transactions again, twice.
The round then read its accounts, which waits up to a second for those same legs. So the forecast was nearly always thrown away.

A round now reads first, and forecasts only if Harrowgate has still not answered. The answers are the same. **The gain has not been measured on an idle machine.**

**Measured afterwards,** in one run of `e0ef596f` on an idle 32-core machine without AVX-512: 674 µs a payment, and a worst window 0.22 s over the floor. That is still 8% above the earlier build, which single runs cannot tell from noise.
