# Three answers to wallets that cannot be mended

**Found by** a model that read the promises against the code. Each has a test in `crates/rpc/tests/node/known_issues.rs` that is expected to fail.

## Equal payments over 500 ms apart both get a hash

A wallet that signs two equal payments with one nonce sends the same bytes twice, and only one is made. A wallet whose reply was lost sends the same bytes twice too, and must get the hash, since that is how a doubt ends.
A node sees the same requests in both cases, so no rule can answer both rightly. A longer window only moves the line, and delays every resend. [The options](repeated-sends.md) were weighed when the window was chosen.
The wallet has what the node lacks: both payments return the same hash.

The test is `of_two_equal_payments_only_one_succeeds_however_late_the_second_arrives`.

## "Not accepted" after "in doubt" rests on the rates of clocks

A node that cannot reach the log answers `in doubt` once its copy's deadline has passed by its own clock, and allows for the log's running 1% slow. If that runs slower still, a copy that was held up in the network can be taken after a resend was turned away.

| Option | Why not |
| --- | --- |
| Answer only when the log has confirmed that the deadline has passed | The send is in doubt because the log does not answer, so the wallet would get no answer, which promises nothing. |
| Have the node that turns a resend away fence the copy | It cannot know that there is one. Every rejection would need a write to the log, and `busy` is said when the log takes no writes. |
| Make every rejection wait 5 s of the log's time | The deadline was itself worked out from a rate, and every rejection would take 5 s. |

No other rule does better. Node B turns the bytes away with no write, while the log's clock stands. In one run, node A sent its copy before that, and the network held it. In another, a wallet gave A the bytes
only afterwards. A was silent in between in both, so B sees the same in both, and the log gets the same message, in the same state and at the same time on its clock. It must take the second, or no send would ever be accepted, so it takes the first.
A further round trip between A and the log only makes its last message the one that is held. A node could remember its own doubts, but that leaves every resend through a balancer, or after a restart.

So the promise needs either a clock or a replicated write for each rejection. A wallet that signs any replacement with the same nonce pays once whatever the clocks do.

The test is `a_copy_that_was_in_doubt_cannot_land_late_even_if_the_logs_clock_is_slow`, which stops the log's clock.

## A new node cannot say `null` until it has checked every block

A hash names no sender or block, and a header commits only to its own block's outcomes. So nothing short of every block shows that a hash was never accepted. A peer's word or its catalog could leave a payment out, and a false `null` makes a wallet pay again.
The node answers -32002 meanwhile, which is true, and an operator who trusts another node can [copy its catalog](../docs/history.md#whom-a-node-trusts). A proof of absence would need every block to commit to an index of all hashes, which is a new rule of the chain.

No fix is possible while no other party can cause a false `null`. Take two chains that differ in one old block, where one refused the hash and the other refused different bytes of the same sender and nonce, which a later transaction then spent.
Their states are equal, and they differ only in hashes that the node cannot open without that block. A peer can give the same index for both, and the right answers differ. The hash does not say which block to fetch, so this holds for each block that is unchecked.
A new rule would not help either: to commit to an index of the blocks before it, every builder and verifier would have to read them all, and keep an entry for each transaction for good.

The test is `a_new_node_says_that_a_hash_is_unknown_before_it_has_checked_every_block`.
