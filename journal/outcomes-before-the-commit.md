# Outcomes before the commit

- **Topic:** Wallets and the public ports
- **Summary:** A subscriber can get a block's lists while it waits for its commit, and then only its hash.

**Problem.** On [many machines](a-nation-on-many-machines.md) at 175,000 transactions a second, a block committed 0.24 s over the floor, and its wallets heard of it 0.6 to 0.8 s later. That was the largest part of the wait, as it had been
[on release 0.2.0](the-rate-on-thirty-machines.md). A block's `outcomes` message was 25 MB. The node had rendered its lists in advance, but copied, sent and parsed them only after the commit, at about 45 MB/s from end to end.

| Option | Verdict |
| --- | --- |
| Fewer copies, and a faster parser in the generator | Not built. Each byte would still cross the network after the commit, and other clients have their own parsers. |
| Binary messages, or shortened hashes | Not built. They gain a factor of two to eight, and the wait would still grow with the block. |
| Outcomes only for a list of senders | Not built. A bank's list would have millions, and each subscriber would cost the node a pass over the block. |
| **Send the lists while the block waits for its commit, and then only its hash** | Kept, as the option `early`. |

A block is known a proof's time before it is final. The lists go once it is the next to commit, so a client keeps at most one proposal. The final message leaves them out only if the same subscription has just sent those of the same hash.
A lost block, a late node and a front that resumes at another node therefore need no case of their own. Refusals stay in the final message, since which of them are first is settled only then.

It is off by default, because a client of release 0.3.0 would not know the new message. The bench uses it. So its waits are those of a client that does, and **a comparison with an older release's bench includes this gain**.
Stock wallets, which wait for one receipt each, gain nothing.

**Measured,** once each at 175,000 a second, on different machines. Before, the slow payment of each half of the step waited 0.76 and 0.58 s in this stage. After, each generator's waited 0.01 to 0.09 s, and no payment over 0.27 s.
The two builds were not run alternately.
