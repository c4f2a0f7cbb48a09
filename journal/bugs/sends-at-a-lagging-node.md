# A lagging node misjudged sends

- **Topic:** Wallets

**Found by** a model that read the promises against the code.

**How it showed.** A node that had missed a commit gave a hash for bytes that the block had refused, and `nonce_pending` for a nonce that the block had made final.

**Cause.** Reads waited for a check of Harrowgate's head, and sends never did. A node that had not even read the first copy took the bytes for new ones, since the log remembers a copy only for seconds.

**Fix.** The answers that call a transaction open, which are those to a resend and `nonce_pending`, wait for the check of the head and are then judged again. Where a read would fail, the send is in doubt.
A node that is not ready, has not heard Harrowgate for 1 s, or has heard of a commit past what it has read, first reads the log to its end. After 200 ms it also asks up to three peers whether the bytes were finally refused. With neither, the send is in doubt.

**Rejected.** Putting every send at such a node in doubt would break the promise that a node with a stuck disk still takes sends. Checking the head for every new send would put Harrowgate on the path of each payment.

**A wrong first try.** Only a resend that would get its hash was checked. The independent check then saw a node that had just caught up on the log say `already known`, "a moment ago", of bytes that were refused two minutes before.

**Tests.** The `cut_off` tests about sends in `crates/rpc/tests/node`, and `past-the-window` in the independent check.

**Cost.** A resend and a rival wait for one check of the head. While Harrowgate is away, each group of sends waits for the node to read the log to its end. Neither was timed.
A node that is behind, cannot read the log and reaches no peer takes no sends. There is one new call between rpc nodes.

**What that left.** A node whose feed of the log had stalled could still give the hash until it heard of the refusing commit, or for the first second after it lost Harrowgate.
This entry first said that closing the gap would make every new send wait for Harrowgate or for the feed. That was wrong.

**The second fix.** An earlier copy lies either in what the node has read, or in what the log searches for repeats, or between the two. The reply to an append now says where the log's search began.
Only if the node had not read that far does the send wait for a check of the head, like a resend. If that check fails, the node reads the log to its end, or else the send is in doubt. A node that keeps up within a second never waits.
The test is `a_node_that_has_only_just_lost_harrowgate_gives_no_hash_for_finally_refused_bytes`, which failed before.

A first design compared timestamps, and widened the log's search back to the last record that the node had read. It needed a third path for chains whose blocks are further apart than the log's memory, and positions need none.

**Its cost.** The reply to an append has one more field. A node that is over a second behind the log waits for one check of the head with each group of sends. That was not timed.
