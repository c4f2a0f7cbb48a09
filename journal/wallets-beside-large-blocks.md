# A stock wallet's wait beside a large block

**Problem.** After a `null` receipt, viem reads the head block whole, to look for a replacement, and it refuses a reply of over 10 MiB. A transfer takes 703 bytes there. So from 15,000 transfers in a block, or 7,500 a second, viem threw for payments that were then made.
A model that stressed the wallets' port found that. At the plain URL it needed no fault, and at `/wallet` a stall that outlasted the hold. In a stall of 40 s, 500 payments a second also downloaded 11.5 GB, and 10,459 of 51,000 new ones were turned away. With a prototype whose blocks listed nothing, that was 0.2 GB and none.

`/wallet` may leave transactions out, and now does. The plain URL may not, since an indexer makes the very same call.

## Options at the plain URL

| Option | Verdict |
| --- | --- |
| Hold the call for a receipt, as `/wallet` does | Measured below, as release 0.5.0's `/wallet`. viem fails at its fourth timeout, so the hold must end with `null`, and viem then reads the block. It also takes the prompt `null` from every program. |
| Give a short block to a client that has just had a `null` | An indexer behind the same address would lose transactions in silence. |
| Fail the call for the block, or give `null` | viem rejects its wait on either, after a few tries. |
| Compress the block | It is already, and viem counts the bytes after it has unpacked them. |
| Give the open transaction a block number, or `null` | viem then reads no block, but both are false, and ethers would take the first for final. |
| Hold `eth_getTransactionByHash` for 8 s, and then fail it | viem tries again, but ethers' `wait()` throws. |
| **Hold that call for 25 s, beside large blocks only** | Chosen. |

The second to sixth were ruled out by reading the clients. That also showed why the last works: viem asks for the transaction before it reads any block, and repeats that call 7 times, each with 4 attempts of 10 s. That is 280 s, and its whole wait is 180 s.
So a hold that is longer than its timeout keeps it from ever seeing the transaction open. No answer is false or partial, and the node need not recognise a client.

## Measurements

One payment by each unmodified client, with a head of 20,000 transfers and the provers stopped for 15 s or 120 s. These are single runs on four busy cores, by `tests/clients/measure-costs.ts`. Bytes are as sent, so compressed where the node shares a block.

| Client | Wait | 0.5.0, plain URL | Receipt held (0.5.0, `/wallet`) | Transaction held (plain URL) | No transactions (`/wallet`) |
| --- | --- | --- | --- | --- | --- |
| viem | 15 s | **Throws** | 4 calls, 1.6 kB | 9 calls, 2.5 kB | 4 calls, 1.6 kB |
| | 120 s | **Throws** | **Throws** after 43 s | 45 calls, 3.5 kB | 31 calls, 5.0 kB |
| ethers | 15 s | 26 calls, 14.8 MB | 13 calls, 785 kB | 20 calls, 785 kB | 13 calls, 3.4 kB |
| | 120 s | 51 calls, 14.8 MB | 48 calls, 14.8 MB | 47 calls, 14.8 MB | 48 calls, 7.2 kB |
| web3.py | 15 s | Failed at its first call, for a cause that was not recorded | 13 calls, 2.4 MB | 94 calls, 2.4 MB | 13 calls, 6.9 kB |
| | 120 s | 842 calls, 2.4 MB | 23 calls, 2.4 MB | 1,022 calls, 2.4 MB | 25 calls, 7.4 kB |

## What is left at the plain URL

- A program that asks for an open transaction alone waits too, while blocks are large.
- viem keeps the transaction once it has seen it. So it can still throw if the chain was quiet then, and a large block passes its transaction by, which happens only to one that is queued or deferred. So it can if its timeout is over 25 s, or if it batches this call with others.
- ethers is answered after 25 s, and then reads the head block, which fails past 128 MiB. A longer hold would meet the proxies' timeouts.

## Filters at `/wallet`

A poll of a filter has no cursor. Through a proxy that lost every third reply, viem's watcher saw 12 of 20 events, and all 20 once `eth_newFilter` was declined, since it then keeps its own cursor. So `/wallet` declines it.

**A wrong guess.** We first used geth's words, so that ethers would fall back too. A model that wrote the client packages then saw it report 30 events for 20 transfers: when two blocks come between its polls, it asks for both ranges from the same start.
A payment that is counted twice is worse than an error, so the message now avoids those words.

**Tests.** `wallet_url` and `large_blocks` in `crates/rpc/tests/node`, and `tests/clients/large-blocks.test.ts`.
