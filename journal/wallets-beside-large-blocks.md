# A stock wallet's wait beside a large block

- **Topic:** Wallets and the public ports
- **Summary:** Blocks at `/wallet` list nothing, and at the plain URL the call for an open transaction waits.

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
So a hold that is longer than its timeout keeps it from ever seeing the transaction open. No answer is false or partial.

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

## The hold was not enough

It served each client on its defaults. With the real libraries, these five still threw for payments that were made:

| Client | Beside | Cause |
| --- | --- | --- |
| viem with a timeout of 60 s | A head of 12 MB, and a stall | It outlasted the hold, and was shown the open transaction. |
| viem with batching, in a program that makes other calls | The same | A mixed batch was not held. |
| viem with batching | Blocks of 1.9 MB, and no fault | It asks for every block since its last poll in one batch, so their sum counts. We had not foreseen this one. |
| ethers on a WebSocket, and over HTTP | A head of 139 MB, and a stall | After the hold it read the head, and got the node's error for a reply of over 128 MiB. |

So when the hold ends, the call needs an answer other than the open transaction. The libraries want opposite ones:

| Answer | viem | ethers |
| --- | --- | --- |
| The open transaction | Reads blocks | Reads blocks, which works up to 100 MiB |
| An error for that call | Asks 28 times | Throws |
| HTTP 429 for the request | Repeats the whole batch, so its other calls fail after four tries | Repeats it for 300 s, which would be wrong for a batch with a send |
| No answer | The batch's other calls time out | Waits, on a WebSocket for ever |
| `null` | Goes on polling | Reads blocks |

Only `null` suits both in a mixed batch, and it is false: a program may take it for a dropped transaction, and pay again. So the node tells the two apart after all, by the order in which each writes a call's members. Headers do not do it, since in a browser both send the same.
That is a guess, and Go's client writes as viem does. But it only chooses between true answers, so a wrong guess costs a delay and a retry, and only beside large blocks.
Go's client and jsonrpsee were later told from viem by their headers. To miss viem is the worse mistake, so only headers that no JavaScript runtime sends count. A Go program that sets its own `User-Agent` is still taken for viem.

A mixed batch of viem's is held for 7 s. With no hold, its 28 tries would be used up in 20 s. With 7 s they last 216 s, and the batch's other calls stay within their 10 s.

viem keeps the transaction once it has seen it, so it also threw when a large block came later and passed a queued payment by. We first called that impossible to fix, since the node cannot foresee the block.
A second reader pointed out that it need not: to hold the call is right whether the block comes or not. So viem is shown a transaction only once that has run, which usually takes milliseconds. The cost is that its `getTransaction` fails for one that stays queued or deferred.

## What is left at the plain URL

- A program that asks for an open transaction waits too, while blocks are large. With batching, viem does from a few hundred transfers a second, since the node adds up all the blocks that it might read.
- A stall can outlast a library's retries.

## Filters at `/wallet`

A poll of a filter has no cursor. Through a proxy that lost every third reply, viem's watcher saw 12 of 20 events, and all 20 once `eth_newFilter` was declined, since it then keeps its own cursor. So `/wallet` declines it.

**A wrong guess.** We first used geth's words, so that ethers would fall back too. A model that wrote the client packages then saw it report 30 events for 20 transfers: when two blocks come between its polls, it asks for both ranges from the same start.
A payment that is counted twice is worse than an error, so the message now avoids those words.

**Tests.** `wallet_url` and `large_blocks` in `crates/rpc/tests/node`, and `large-blocks`, `batched-blocks` and `huge-blocks` in `tests/clients`.
