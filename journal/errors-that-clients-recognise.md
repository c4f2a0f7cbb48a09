# Errors in the words that clients recognise

- **Topic:** Wallets and the public ports
- **Summary:** Keep the codes, and use the words that stock clients match.

**Problem.** A model that tried Kestrel as a dapp developer ran Ponder over 30,004 events. It did not recognise `try the block range [0x5b, 0x8a]`, and exited after 64 s. With a proxy that changed those words, it finished in 15 s.
Ethereum's error codes say little, so each client matches on text. We read what they match.

| Client | What it looks for | We had said |
| --- | --- | --- |
| Ponder 0.16 | About 30 providers' sentences about log limits | None of them |
| alloy | Exactly `header not found`, on which it asks again | `block 0x2a not found` |
| Foundry | `missing trie node`, to explain a failed fork | `is no longer kept` |
| ethers 6 | `the method … does not exist` | `Method not found` |
| viem 2 | geth's words for fees, nonces and funds | Those for sends, but revm's words for a call's fees |
| web3.py | Any error of a call or an estimate whose `data` is an object is a revert | `busy` had `{ "reason": "busy" }` |

Of Ponder's sentences we chose one that carries a range. The others name a fixed number of blocks, which does not fit a limit on logs, or make it halve the search until it passes.
No code has changed, since programs that follow the manual match on those.

**The last row was a wrong answer:** an overloaded node seemed to say that the contract had reverted. `busy` now has no `data` for those two methods.
A bad parameter still reads as a revert in web3.py. Its `data.field` is documented, and the exception's message names the field, so we kept it.

**Not changed.** viem and alloy retry -32005 and not -32002, so they do not ask again when a node cannot tell. That code is documented, and asking the same node again at once would seldom help.

**Tests.** `tests/clients/errors.test.ts` gives a real error to Ponder's own helper, and to viem and ethers. For alloy it checks only the words, and for Foundry we only read the source.
