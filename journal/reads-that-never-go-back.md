# Reads that never go back

- **Topic:** Wallets and the public ports
- **Summary:** A read waits for a shared check of Harrowgate's head, or is marked stale.
- **Overturned by:** At a node that knows it is behind: [old-answers-from-a-cut-off-node](bugs/old-answers-from-a-cut-off-node.md). After a failed check: [no-read-on-a-guess](no-read-on-a-guess.md)

**Problem.** A client that asked the rpc nodes in turn saw `finalized`, nonces, balances and receipts go back: by up to 15 blocks under
faults, and by one just after a commit with none. Each node answered from its own head. A wallet that sees its receipt vanish may pay again.

| Option | Verdict |
| --- | --- |
| Sticky sessions at the balancer | They end when a node fails, which is when heads differ most. |
| The client names the newest block that it has seen | It is free, but no stock client does it. |
| Trust a recent heartbeat, as a lease | Safety would rest on clocks, and a paused node wakes with a heartbeat that looks fresh. |
| Fail a read that cannot be checked | An error while polling ends an ethers program, and every send begins with reads. |
| **Check Harrowgate's head for each read, share the checks, and mark what is not checked** | Every node's head is committed, so none is past a linearizable read that began later. |

A read cannot use the check that is in flight when it arrives: that one may have been answered before the block that the client has seen
elsewhere. So checks are numbered, and a read needs the next number. There is no queue to bound, only a counter and a watch channel.

**The wait is in each call, not in front of the request.** ethers puts a send and reads in one batch, and the send must start at once.
Methods wait by default, and the few that must not are registered as unchecked, so a new method is safe unless somebody decides otherwise.

**Outages.** A wallet makes about four reads before a send, and a second each would add four. So after two failed checks in a row, reads
stop waiting. One failure is too few: a node that was paused in mid-check fails one, and stock clients ignore the mark, so waiting is their
only protection. After a failure the node goes on checking unasked, or the first read after an outage would be marked for nothing.

**A wrong guess.** We took a check for a cheap exchange of heartbeats, and spaced checks by 1 ms. It is a Raft entry, synced on every
replica. One client in a loop made 82 to 133 checks a second, and cost the leader 0.13 to 0.20 of a core on a loaded machine. A quiet machine would
make several times as many, for anybody who can reach the port. The spacing is now 5 ms. [Latency](../docs/ethereum-methods.md#the-check-of-the-head) has the figures.
Two savings are not built: a read index in place of an entry, which would need its own argument under the bad-disk rule, and skipping the
check for an answer that can never change, such as a receipt that was found.

**WebSockets have no headers.** An extra member in the reply is not JSON-RPC, and a strict client may reject it. A socket stays with one node,
whose head never goes back, so one call of `kestrel_checkHead` vouches for all later reads on it.

**Pending reads.** The independent check read a pending balance of 0 on a healthy cluster, with 11 payments accepted, and got it in 10 ms. A pending read gives up
on the hold list once execution has stood still for 1 s, and an idle chain stands still between cuts. That clock now runs only while records wait.
Any pending read that does stop short is marked stale too, except the nonce, which counts the records that wait.
