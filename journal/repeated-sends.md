# When a resend must not get its hash

- **Topic:** Wallets and the public ports
- **Summary:** A quick repeat of a send gets `already known`, not its hash.
- **Overturned by:** How a node knows: [repeats-named-by-the-log](repeats-named-by-the-log.md). [equal-payments](equal-payments.md)

**Problem.** ethers keeps a nonce for 250 ms. Ten equal payments in a row, each awaited, are then only a few different transactions, and each
repeat looked like a resend and got its hash. On 0.1.0 with ethers 6, one run had 9 successes and 4 payments at one node, and 10 successes and
3 payments when the sends alternated between two. A node cannot tell such a repeat from a careful wallet's resend: the bytes are the same.

| Option | Verdict |
| --- | --- |
| Reject every resend with -32003, much as Ethereum's nodes do | No. Every error but -32010 promises "not accepted". A program that resent after a timeout would sign again, and pay twice. |
| A new error code | No, for the same reason: programs take an unknown code for a rejection. |
| -32010 for every resend | No. Resending is how a doubt ends, so it would never end. |
| Remember recent sends at each node | No. Behind a balancer the repeat goes to another node. |
| Remember recent hashes in the log's leader | It adds no wait, but the log is to treat batches as opaque bytes, and a new leader would have forgotten. |
| **-32010 and "already known" for 500 ms** | Chosen. A stock client sees an error, a program that resends gets the hash half a second later, and one that hedges reads the message. |

The 500 ms run from when the answering node read the first copy, on its own clock. A node that is behind then errs toward the error, which is safe.

**Across nodes.** The second node may not have read the first copy yet. It appends, learns its position, and waits until it has read everything
before that. Of any number of equal sends, only the one at the lowest position gets the hash. On a quiet log there is nothing to wait for. The wait
ends after 1 s with the hash, which is still true: the alternative was to put every send in doubt whenever a feed stalls. A node that knew its feed to be stalled at
first answered at once, and the independent check then saw two successes within 500 ms. It now waits that long. A repeat at a stalled node still gets its hash, late.

**What the wait costs.** A send's reply now follows the node's feed of the log, and the transaction itself is not delayed. `kestrel bench` ran the
reference mix at 15,000 transactions a second for 20 s, with one replica of each store and two rpc nodes, alternately with 0.1.0. The 32-core machine
was shared, at a load average of 90 to 140, so only large differences mean anything.

| Four runs of each | 0.1.0 | With the wait |
| --- | --- | --- |
| To accepted, median (ms) | 56, 31, 55, 13 | 47, 16, 176, 36 |
| To accepted, p99 (ms) | 413, 304, 585, 185 | 529, 122, 831, 959 |
| To final, p99 (s) | 17.64, 17.48, 18.04, 17.27 | 17.75, 17.12, 17.88, 17.60 |
| The rpc nodes' CPU (s) | 33.0, 38.9, 36.3, 37.9 | 35.7, 43.6, 40.0, 27.6 |

The last two runs read senders' nonces in batches, which a profile of the second had suggested. In those two, about 1,000 of 300,000 replies took
just over 1 s, which looks like a stalled feed using up the whole wait. A limit of 500 ms would halve that, but would end before a feed notices a dead
source, and so give a repeat its hash in just the case that the wait is for.

With ethers 6 the ten payments now gave 3 successes and 3 payments, at one node and at two.

**A wrong guess.** The node's own call to the log can be applied twice, and that must not look like a repeat. The first version presumed so for any
call that had taken 100 ms, which is when a second attempt starts. Under load, two equal sends could then both succeed, and the test could only
hold the rule for prompt calls. The transport knows whether another attempt may have been applied, and now says so. That also replaced the guess that
a `busy` from the log is sure if it comes within a second.

**A `refusing` transaction** used to return its hash, so a wallet that signed again at the same price believed that it had made a new attempt.
A rejection would be false, since a lost block can still let it run. It gets -32010 too, with the reason and what to sign.

**A pending nonce** used to be `nonce too low`, on which a sender moves the payment to the next nonce. It is now `replacement transaction
underpriced`, the one error that stock clients know for a nonce that is taken and not mined. The rest of the message says that no price will do.

**A send reads its own copy too.** It first waited only for the records before its copy. The independent check then saw two equal sends at one healthy node
both succeed, 6 ms apart. Reading the code gave one way: the first is answered before the node has read its copy, and so claims nothing, and the second,
if its call to the log was retried, takes that copy for its own. We did not confirm the retry from the record.

The wait for the feed is gone since. [The log now names the repeats](repeats-named-by-the-log.md).
