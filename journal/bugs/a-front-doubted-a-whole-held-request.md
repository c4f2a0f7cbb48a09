# A front that lost its rpc nodes doubted a whole held request

- **Topic:** Wallets

**Found by** a model that tested [the fix for held sends](a-held-send-outlived-its-acceptance.md) from outside.

**How it showed.** A batch had a plain send, a synchronous send and some bytes that were no transaction. While it waited, the front's rpc nodes were killed. All three were then answered `in doubt`.

**The cause.** That fix doubts every answer at a node that has nobody to judge sends.

**Why the check cannot just go.** Only rpc nodes tell a front of a recovery. One that finds a loss in the log stops before it names the recovery, so to a front the loss looks like a crash. The front would again say that a lost transaction is accepted.

**The fix.** A front that has no rpc node, and has heard of no recovery, asks the log whether it still has each accepted transaction. If so, the answer stands. A rejection stands too, unless it says that another transaction has the nonce, since that one may be lost.
On real processes, the batch above now gets its hash, error 4 and its rejection, 23 ms after the kill.

**The test.** `a_held_request_whose_front_loses_every_rpc_node_doubts_only_what_may_be_undone`, with a log that is whole, has lost the records, or is down.

**The cost.** Such a request waits up to 1.5 s for the log. The log cannot show that a block is still final, so a receipt that was waiting for the rest of its batch becomes error 4, and word of a refusal becomes a doubt.
A send also stays in doubt if it repeats one that was already final, or if the search would span over 262,144 records.
