# A front took back a status

- **Topic:** Wallets

**Found by** the independent check, in CI. One front said `refusing` for a hash, and then `accepted`, though no block was lost.

**Cause.** A front picks an rpc node by the client's connection. The subscription was at one node, and the poll went to another that had just been cut off. The front kept the highest head that it had shown, and nothing about what is not final.
So a `result`, a proposed block or a proof could go back in the same way. The check was at first loosened to allow this. That was wrong, since the manual gives a front an rpc node's promises, and it has been reverted.

**Options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| Ask one node for everything that is provisional | A failover still goes back, and one node would serve every status. |
| Pick the node by the hash | The same, and a subscription to all hashes has no one node. |
| Remember each hash's last status at the front | Memory for every open transaction, and the front cannot tell a lost block from a node that trails. |
| Compare the executed position alone | It goes back when a block is lost, so reads would fail until the builders returned. It also stands still while a block is sealed or proved, and while queued transactions run. |
| **Compare marks, and have the rpc node wait** | Chosen. |

**The fix.** Each message from an rpc node carries a mark of the most that its answers can show: the log's end, the hold list's epoch and length, the head, the tip, and the place of execution. The front keeps the marks that no other has reached, and sends them with its questions.
A node has reached a mark once it has executed as far in that epoch or a later one, or has finished all that the mark's node had been fed. The second case covers a lost block.
A later epoch alone is not enough: a node that is catching up hears of it at once, and would take back everything before the cut.

Every read and new subscription waits for that, so that a new method is safe by default. Receipts, logs, and balances and blocks at `latest` are exempt, since they show only what is final.

**Cost.** A status through a front is as late as the slower of the nodes in use, by half a second at most before the front leaves that node.
If the node that was ahead stops while the others cannot catch up, as in an outage of Harrowgate, such reads get "cannot tell" until they can.

**Tests.** The three in `crates/rpc/tests/node/fronts/trailing.rs` each failed before the fix.
