# Answering the read of the head that comes with a send

- **Topic:** Wallets and the public ports
- **Summary:** A node that is behind holds a failing read of the head, and answers it beside a send.

**Problem.** ethers calls `eth_blockNumber` beside every send. A node that is cut off failed the read and took the send, so [ethers threw for a payment that was made](bugs/ethers-threw-for-a-payment-that-was-made.md).
Release 0.3.0 mended only the case in which both calls are in one batch.

`tests/clients/cut-off.test.ts` sends through ethers to such a node in six ways: in batches, with batching off and over a WebSocket, each with and without a poll of the head 100 ms before.

| Option | Sends that returned their hash | Verdict |
| --- | --- | --- |
| Release 0.3.0 | 1 of 6 | Even default ethers throws just after a poll, since it reuses that call's error for 250 ms. |
| A node that is behind declines sends (commit `a1aa53a4`) | 0 of 6, and it appends none | It is true and simple. But a node with a stuck disk then turns wallets away, a deployment with one rpc node takes nothing, and a fault test had to be weakened. |
| **Hold the failing read for 1 s, and answer it if the same client sends within 1 s** | 6 of 6 | Chosen. |

**What we had missed.** An error that ethers has cached seemed beyond the node's reach, which is why we first declined the sends that followed a failed read. But ethers counts its 250 ms from the *start* of a call.
If the node holds the error for longer, every send that shares the call arrives while it is still open.

**Which head.** The first plan was to give the node's own head. But many users can share an address, and one's send would then give the others an old head that stock clients take for current. The independent check forbids that.
So the node gives the newest head that Harrowgate or the log's leader has named to it. A node that can append can also ask that leader. Builders and other rpc nodes know the head too, but may lie.

**Cost.** At a node that is behind, a failing `eth_blockNumber` takes 1 s. A new head also wakes ethers' listeners at the sender's address, whose next read fails with an error that no caller can catch.
In one run, a program with `provider.on(hash)` outlasted 14 s of the cut while it sent nothing, and failed within 2 s of starting to send. On 0.3.0 it failed with the same error, about 10 s later. The examples poll for receipts themselves.

**What no node can mend.** A balancer can give the read to a node that reaches nobody, and the send to a healthy one. The healthy node sees what it would see from viem, so it must take the send.
The other sees what it would see from any poller, and does not know the head, so it must fail or lie. If it is dead, it cannot even choose. A lost reply has the same effect.
So the promise is this: being behind does not make a node fail the head for a client whose send reaches it within 1 s of that read. A node that has missed a recovery fails the read, and appends nothing.

**Second reading.** [A model that wrote none of the changes](second-reading-of-changed-tests.md#the-arguments) confirmed the argument and the bound. The head that is given can be older than one that the client has read elsewhere, and a WebSocket shows no stale mark.

**A head that went back.** The independent check later saw a node give 594 beside a send, and 0.13 s later give block 593 as `finalized`, both marked stale. The node had stopped counting itself behind while it still lacked the block that it had named.
It now remembers the highest head that it has named in this way, and is behind until it has that block. It forgets that at a restart.
