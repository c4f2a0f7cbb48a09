# Lost replies that no node can mend

- **Topic:** Wallets
- **Overturned by:** [the client packages](../the-client-keeps-the-bytes.md), which mend all three in the client

**Found by** two models that tested stock clients behind proxies.

| What happens | What we considered | Why it stays |
| --- | --- | --- |
| viem words `already known` as advice to raise the nonce. | Words that viem does not match | Programs that follow the guide of release 0.4.0 stop resending at those words. With others they would resend for ever. |
| ethers throws for a payment that is made. | Nothing at a node | The reply never reaches ethers, which does not repeat the call. |
| A filter skips what a lost reply held. | Giving the last changes again | A poll has no cursor, so a retry looks like the next poll. Every client would get repeats. |

The wallet guide names viem's error, and its programs keep their signed bytes, so they are safe from the first two. The reference sends programs that need every log to `eth_getLogs`.

**Tests.** `tests/clients/lost-replies.test.ts` has one for each, which is expected to fail.
