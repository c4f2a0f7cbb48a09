# A node called a payment open in a block that it had named

- **Topic:** Wallets

**Found by** the independent check, in one run of four of its scenario for fronts. A status that was marked stale was not final, though the same URL had already called its block final. The record was lost, so the cause below comes from reading the code. It is the only way that we found, and a test now shows that it gave such a reply.

**Cause.** Two exceptions met, each of which was sound alone.

- A node that has lost Harrowgate names the log's head [beside a send](../the-head-beside-a-send.md), even if it lacks that block. It then counts as behind, so that its other reads fail.
- While Harrowgate is away for all, a node that is behind still gives statuses, since `unknown` guesses nothing.

The scenario cuts one rpc node off from Harrowgate, and 0.7 s later kills Harrowgate for 3 s. A node takes Harrowgate to be away after 3 s of silence from its peers, so only a slow restart opened the window.

**Wrong guess.** The suite's name pointed at the fronts. But a front already refuses a stale answer from below a head that it has named, and the suite calls the rpc nodes too.

**Options.**

| | |
| --- | --- |
| Excuse `unknown` in the check | The promise is that one node takes nothing back, and a front keeps it. So the check is right. |
| Name no head that the node lacks | ethers would throw for payments that are made, whenever a node is cut off. |
| Fail only the transactions that the named block can hold | The log names a number, and not where that block ends. It needs a change to that call, for a case that takes two faults within seconds. |
| **Fail open statuses at that node** | Final and `null` statuses are still given, and other nodes still say `unknown`. |

**Test.** `a_node_that_has_named_a_head_which_it_lacks_calls_none_of_its_payments_open`.
