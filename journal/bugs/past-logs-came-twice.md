# web3.js got past logs twice

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault.

**How it showed.** `eth.subscribe("logs", { fromBlock })` in web3.js 4 gave each past event twice. A program that books payments from those events books them twice.

**Cause.** Ethereum's nodes push only new logs, so web3.js fetches the past itself with `eth_getLogs`, and also passes `fromBlock` on. Release 0.3.0 had [made subscriptions replay from there](filters-that-skipped-logs.md).
That had already needed [an exception for go-ethereum's client](gos-subscription-replayed-all-logs.md), which should have shown us that the rule was wrong: a standard method must mean what its clients take it to mean.

| Option | Verdict |
| --- | --- |
| Another exception | The request of web3.js is the same as that of a program which wants the replay. |
| Leave pushed logs out of the next `eth_getLogs` on that socket | That makes `eth_getLogs` wrong, and the search may come over another connection. |
| Answer a past `fromBlock` with an error | Safe for programs that want the replay, but web3.js could then not subscribe at all. |
| Replay only for `earliest`, for which web3.js fetches nothing | It works only for a chain's first 10,000 blocks, and a client that repeats its request on reconnecting gets everything again. |
| **Push only new logs, and move the replay to `kestrel_subscribe`** | Chosen. The exception for go-ethereum goes too. |

**Tests.** `eth_subscribe_pushes_no_past_log_whatever_its_range`. The test of the replay, and the independent check's subscriber that starts in the past, now use `kestrel_subscribe`.

**Cost.** A program that relied on the replay of release 0.3.0 gets no past logs and no error, until it changes the method's name. As on Ethereum, web3.js can still see a log twice if its block becomes final between the client's two calls.

**Second reading.** [A model that wrote none of the changes](../second-reading-of-changed-tests.md#the-arguments) found that only a guess from timing could have avoided the break, and agrees with the choice.
