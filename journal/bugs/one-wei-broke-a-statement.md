# One wei broke a bank's statement

- **Topic:** Banks

**Found by** two models that tested release 0.4.0 from outside.

**How it showed.** Any drawer could pay a bank one wei, or 0.000001 on a chain with `decimals = 6`. That day's camt statement then failed, and the next day's. With `--round`, euros had five places.

**The cause.** ISO 20022 has five decimal places, and rounding had to be asked for. So a stranger decided whether a bank's daily job worked.

**The fix.** camt rounds by default what it could not write, and gives the exact amount beside it. A default statement that worked before keeps its bytes. `--round` now goes to the currency's places, and `--exact` fails as the default did.
Giving new chains `decimals = 5` was considered, but does nothing for those that exist.

**The test** is `tests/statements/rounding.py`.

**The cost.** A job that relied on the failure needs `--exact`. On a chain with a currency, `--round` gives other bytes than it did.
