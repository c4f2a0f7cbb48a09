# Suggested prices

- **Topic:** Wallets and the public ports
- **Summary:** Suggested prices change with time, so a payment that is signed again has a new hash.

**Problem.** A refused hash can never run, and signatures are deterministic, so a payment that is signed again needs another price. The suggestion
was the minimum plus (head + tip of the chain) mod 64. It failed in three ways:

- `refusing` comes within a block. Ten attempts in a row with viem gave 2 different hashes.
- cast takes its tip from `eth_feeHistory`, whose reward never moved. A repeated command gave the refused hash for ever.
- A fee cap and a tip came from one rising series, so a tip fetched 50 ms after its cap exceeded it 11 to 24 times in 100.

| Option | Verdict |
| --- | --- |
| A constant | The hash repeats. |
| Count refusals | A node that has not seen the refusal gives the old price, so the suggestion would have to wait for the hold list. |
| Random, from 65,536 values | It works, but even an immediate retry repeats once in 65,536. |
| A counter for each request | Nodes start in step, so a balancer would hand out the same value twice. |
| **The millisecond, modulo 65,536** | One node never repeats within 65 s, which outlasts a refusal. Otherwise it is as good as random. A wrong clock does no harm. |

Gas prices take the range just above the tips', plus the base fee, so any cap covers any tip. The most that this adds is 0.013% of the default minimum.
A fee history that ends at a numbered block still gives the exact minimum, so that it is the same at every node and at any time.

A suggestion cannot clear every price floor, since the methods name no sender. A floor needs 65,536 refusals at unspent nonces, and its error gives the price.
