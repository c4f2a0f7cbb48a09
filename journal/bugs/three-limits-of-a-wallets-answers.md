# Three answers to wallets that are not mended

- **Topic:** Wallets

**Found by** a model that read the promises against the code. The first two have since been mended: see [equal payments](../equal-payments.md), which finds the gap in the argument below, and [the fence](../a-fence-without-a-clock.md).

## Equal payments over 500 ms apart both get a hash

A wallet that signs two equal payments with one nonce sends the same bytes twice, and only one is made. No fix is possible while a resend must get the hash.

Take two runs. In the first, a wallet gets the hash for one payment, and sends the same bytes at some later time as a second payment. In the other, it makes one payment, a proxy loses the reply, and it resends at that same time.
The nodes get the same requests on the same connections at the same times, and see their replies delivered, so they answer alike. If the second wallet resends until it gets the hash, the first can ask at that moment too, and gets it.
So a longer window only moves the line, and delays every resend.

The one way out is never to give a resend the hash, and always to say `already known`, which is true in both runs. That is another contract: since release 0.1.0 a resend has got the hash, and the manual says that any -32010 may be treated as a doubt.
A client that follows it would then resend for ever. [The options](../repeated-sends.md) were weighed when the window was chosen. The wallet has what the node lacks: both payments return the same hash.

The test is `of_two_equal_payments_only_one_succeeds_however_late_the_second_arrives`.

## "Not accepted" after "in doubt" rests on the rates of clocks

A node that cannot reach the log answers `in doubt` once its copy's deadline has passed by its own clock, and allows for the log's running 1% slow. If that runs slower still, a copy that was held up in the network can be taken after a resend was turned away.

We first argued that this needs a write to the log for each rejection, and left it there. [Rejections now make such a write](a-send-ran-after-it-was-turned-away.md), so we built a fence on it.

**Tried: a fence for each transaction.** Before a rejection, the node told the log's leader which transactions it was turning away. Each reply of the leader carried a ticket: its term, and how many fences it had set.
An append carried the last ticket that its node had. The leader refused it if the term was another, or one of its transactions had been fenced since, and a node that was still waiting tried again with the new ticket.
A copy that was given up is never tried again, so no clock is needed. The test below passed.

It brought a worse bug. On a devnet, one node was full and another was 30 ms away. One client kept resending 200 transactions to the full node, which said `busy`, and sent each once to the other. Each `busy` fenced that node's next attempt,
and with it the other wallets' sends in the same append. Of 200 such sends, 197, 186, 186, 26 and none were in doubt in five runs, against none in three runs without the fence. Anybody could do that to a healthy log, so the change was not kept.

**What a fix would take.** We have not shown that none is possible. The leader would have to take fenced transactions out of an append, where today it takes each whole or not at all, and the reply would have to say which.
The check of the ticket would also have to hold when the entry enters Raft, through any election in between. Every node's first append after a change of leader would be sent twice. None of that was built.

| Other option | Why not |
| --- | --- |
| Answer only when the log has confirmed that the deadline has passed | The send is in doubt because the log does not answer, so the wallet would get no answer, which promises nothing. |
| Have the node that turns a resend away wait until the log's time has passed the copy's deadline | It does not know that deadline, which another node worked out from its own clock. The longest possible wait is 65 s, for every rejection. |
| Have a node remember its own doubts | That leaves every resend through a balancer, or after a restart. |

A wallet that signs any replacement with the same nonce pays once whatever the clocks do.

The test is `a_copy_that_was_in_doubt_cannot_land_late_even_if_the_logs_clock_is_slow`, which stops the log's clock.

## A new node cannot say `null` until it has checked every block

A hash names no sender or block, and a header commits only to its own block's outcomes. So nothing short of every block shows that a hash was never accepted. A peer's word or its catalog could leave a payment out, and a false `null` makes a wallet pay again.
The node answers -32002 meanwhile, which is true, and an operator who trusts another node can [copy its catalog](../../docs/followers.md#whom-a-node-trusts). A proof of absence would need every block to commit to an index of all hashes, which is a new rule of the chain.

No fix is possible while no other party can cause a false `null`. Take two chains that differ in one old block, where one refused the hash and the other refused different bytes of the same sender and nonce, which a later transaction then spent.
Their states are equal, and they differ only in hashes that the node cannot open without that block. A peer can give the same index for both, and the right answers differ. The hash does not say which block to fetch, so this holds for each block that is unchecked.
A new rule would not help either: to commit to an index of the blocks before it, every builder and verifier would have to read them all, and keep an entry for each transaction for good.

That last claim was wrong, and [a new rule did help](../borrowing-an-index.md). The test is `a_new_node_says_that_a_hash_is_unknown_before_it_has_checked_every_block`.
