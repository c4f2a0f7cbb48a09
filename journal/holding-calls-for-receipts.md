# Holding a wallet's call for its receipt

- **Topic:** Wallets and the public ports
- **Summary:** Hold a receipt's call at a URL for wallets, and not by default, until the transaction is 25 s old.

**Problem.** The floor was met only by the generator's own batches. A model that studied real clients put a counting proxy between them and a node that carried 1,500 payments a second.
One payment by viem took 25 calls and one by ethers 54, and each downloaded 16.8 MB. After a `null` receipt both read every block whole, to look for a replacement that Kestrel never has.
For all wallets that would be 25 GB/s, and it grows with the square of the rate. Even viem with that check off took 32 calls and 212 kB, and cost the rpc nodes about 3,600 µs.

## What the clients do

Reading their source decided more than measuring did.

| Client | Fact | So |
| --- | --- | --- |
| viem 2.58 | It tries `eth_fillTransaction` first. Without it, it makes four calls, and one reads the head's hashes for the base fee. | Serve it. That alone removes 207 kB. |
| viem | It gives up on a call after 10 s, and tries it three more times. The fourth timeout ends the wait with an error. | A hold may outlast the timeout, but not four times in a row. |
| viem | `sendTransactionSync` waits for three block times or 5 s, and its transport for 10 s. | Both are shorter than a proof, so it needs two settings whatever the node does. |
| ethers 6.17 | It puts `eth_chainId` in one batch with every call, so its call for a receipt is never alone. All of a provider's calls wait for that one check. | Holding lone calls does nothing for it, and holding its batch stops the provider. |
| ethers | After one `null` it scans every block since the send. | One hold must cover the whole wait. |
| web3.py 8 | It polls ten times a second, gives up on a call after 30 s, and reads the head's hashes three times for each send. | No hold may reach 30 s. |

## Lone calls by default, or a URL for wallets

One payment by each client on its defaults, beside 1,500 a second, with 2 s blocks and 15 s proofs. `tests/clients/measure-costs.ts` counted. Replies were not compressed yet.
The middle column was measured through a proxy that sent lone calls to `/wallet` and batches to the node's own URL. Commit 0557c280 has that design in the node.

| Calls, and bytes | Nothing held | Lone calls held | `/wallet` |
| --- | --- | --- | --- |
| viem | 25, 21.3 MB | 4, 1.6 kB | 4, 1.6 kB |
| viem, synchronous | 2, 1.5 kB | 2, 1.5 kB | 2, 1.5 kB |
| ethers | 56, 16.7 MB | 57, 16.7 MB | 13, 217 kB |
| web3.py | 129, 618 kB | 13, 613 kB | 13, 613 kB |
| A balance that the same ethers provider reads meanwhile, on a very busy machine | 1.3 s | 1.3 s | 13.5 s; 1.3 s with `staticNetwork` |

**The URL was chosen.** It is the only design that helps ethers, and the last row is a surprise that nobody should get unasked. Holding by default would also take the prompt `null` from every program
that checks many hashes in turn, or has a timeout of a few seconds. The price is that a wallet with the old URL costs as much as before. An operator gives wallets their URL, so that is one line in a chain's definition.

We expected the prototype's 13 calls for ethers to carry over to holding lone calls. They did not, because that proxy had held ethers' batch too.

**web3.py misses the 250 kB.** Three lists of 3,000 hashes are 288 kB even as raw bytes. Only leaving the hashes out of `latest` would meet it, and that is a wrong answer.

## How long to hold

| Option | Verdict |
| --- | --- |
| Always under viem's 10 s | ethers scans blocks after the first `null`, and viem after the second. A payment takes 16 s. |
| Always 25 s | In a stall viem times out four times, and throws for a payment that will be made. |
| **Until the transaction is 25 s old, and at least 8 s** | viem's third try is always answered. It costs viem one timeout, and so one new connection, for each payment. |

With Harrowgate paused for 60 s, all three clients got their receipts after 81 to 83 s. At `/wallet` viem took 23 calls and 2.4 MB, ethers 46 and 9.7 MB, and web3.py 20. At the node's own URL they took 33, 56 and 697 calls.
So a stall brings back the scan of blocks, which is why [full blocks are encoded once](cost-of-a-stock-payment.md). For the same reason a drain lets holds run until its port has been closing for 10 s.

## Waking only those whom a block concerns

At 20,000 a second 320,000 calls wait, and a block ends an eighth of them. The subscriptions' index would have cost each call a write lock, a channel and a place in every change's routing.
Instead the backend says once where the transaction lies in the log, and the front keeps its calls in a map by position. Each head wakes those before its end, and a queued one just waits again.
A front node will therefore need only the stream of heads, and two batched questions for each payment.

## A synchronous resend is an error

EIP-7966 does not say what a resend gets, and the receipt would be convenient. But two equal payments that were signed with one nonce would then both look made, which [has happened](equal-payments.md). It gets `already known`.

The limits on replies could replace a receipt with -32005, which tells a sender that nothing was accepted. So a withheld receipt becomes error 4.
