# One party against the rest

- **Topic:** Wallets and the public ports
- **Summary:** What one wallet or bank could take from the others for free.
- **Overturned by:** Holds: [hold-list](hold-list.md). Gas budgets: [metering-work](metering-work.md). Replies and floods: [one-admission-layer](one-admission-layer.md), [refusals-as-debts](refusals-as-debts.md)

**Problem.** The flood workloads showed that one wallet could not delay others with the floods that we had thought of.
Reading the code for what a single wallet or bank gets *for free* found more. Each case below has a test that failed
before its fix. The sizes are argued from the limits, not measured under load.

| Who | Could | Because | Now |
| --- | --- | --- | --- |
| A wallet | Have good legs refused, for good | Legs that ran on imaginary cash were held | Deferral |
| A wallet | Make every send `busy` | 8,192 refused transactions of 128 KiB fill the backlog, and the quota was 65,536 | The quota counts bytes |
| A wallet | Ask every node for 6 billion gas of computation | The first 100,000 gas of each transaction was unbudgeted | The light share follows effects |
| A bank | Make other banks' calls `busy` | The queues were shared | A share for each party |
| A bank | Fill every replica's memory | Open allocations had no limit | `bankOpen` |
| Anyone | Find other banks' allocations, and read their terms from estimates | An ID was a hash of the time and a count | The owner's token is hashed in |
| Anyone | Pin 32 GiB with one WebSocket | Replies were bounded one at a time | A count for the whole port |

## Holds for transactions that are about to be undone

A draft assumes that legs will be held, so `claim` on a deposit that does not exist pays out until the denial arrives. The
wallet's next transaction withdraws that cash from any allocation open to it. Both went to Harrowgate in one call: the
claim was denied, and the withdrawal was held until the next commit, although it was refused a moment later. The same
happened by accident to any leg behind its sender's bad one.

| Option | Why not |
| --- | --- |
| Let builders release holds | Too late: a good leg denied meanwhile stays denied. |
| Stop each call at its first denial | A freeze denies hundreds of legs, and each would cost a round trip. |
| Ask about every claim before executing past it | Every honest claim would cost the draft a round trip. |

So a call still gives every denial, but after one it grants nothing new to that sender, or after a denied claim to anyone.
Those legs come back only if they survive the rewind. **Left:** a wallet with real cash can pass it through a transaction
that is about to fall, to a second wallet that withdraws it. That holds no more than the cash, within the drop budget.

## Computation

Counting all gas past 21,000 would stop a busy sender's token transfers at about 3,000 at once. Exempting the genesis token
would favour one contract. Slots and logs are cheap for their gas and computation is not, so the light share is now what
the transaction's effects cost, plus 4,000. One sender's worst burst falls from 6.6 billion gas to about 0.36 billion, or
1.15 billion if each transaction also makes a leg that settles.

## Not done

The public ports cannot tell clients apart. One client can still take a node's connections, filters or workers, or its
whole allowance of unread replies. Log subscriptions each render a block's logs before they wait for their socket, so
their memory is bounded only by how fast the workers run. Many funded wallets can flood with refused transactions, which
pay nothing; charging for a refusal would break the promise that it leaves no trace.
