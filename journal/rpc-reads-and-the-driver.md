# Serving reads without holding up the chain

- **Topic:** Wallets and the public ports
- **Summary:** Reads are served without holding up the thread that executes.
- **Overturned by:** Hashes in a gap of the history: [first-outcomes](first-outcomes.md)

**Problem.** One thread executes the log in an rpc node. Status polls, the door's checks and `pending` calls all need what
it knows, and the push that says "finalized" waits on it. The reasons below are argued; `rpc-cost.md` has the measurements.

**Statuses.** Marking 100,000 transactions final one by one would put that work between the commit and the push. An open
transaction instead points at the block that ends it, set when the block is proposed. It is final when the head reaches
that block, so a commit swaps one pointer. The history's thread removes the entries after it has written them.

**Pending state.**

| Option | Why not, or why |
| --- | --- |
| Run the call under the draft's lock | A 16M-gas estimate, a dozen runs, stalls the chain. |
| Take the lock for each read | No stall, but one call sees several moments, and can revert for no real reason. |
| Publish a copy after every step | A copy grows with the draft, and most are never read. |
| **Copy on demand** | Calls that wait together share a copy. Copies are spaced by ten times their cost, so the driver loses at most a tenth. |

The door needs only a nonce and a balance. For a sender with nothing in the draft it reads the tip, with no lock. For the
rest it waits 5 ms for the draft and then makes do with the tip.

**Later: no lock at all.** Under that lock the driver waited for any reader that had lost its core, and every send from a sender with
something in the draft was a reader. The driver also kept the statuses, and waited for the thread pool to do so. Now it owns the chain,
answers questions between turns, and hands each turn's events to a publisher thread. The door remembers each sender's highest open nonce
and a bound on its dearest open transaction. A higher nonce with funds at the tip to cover them all needs no question. That leaves only
sends that are out of order or short of money. Summing exact costs was the alternative, and needed 16 more bytes for each open transaction.

**Considered and dropped: a second thread that finalizes straight from the commit feed.** It would save the wait behind a
seal. But it runs ahead of the block tree, which may still report that block as superseded, so every event would need a
"too late" case. One order of events was worth more than those milliseconds.

**`busy`.** Queue length alone is the wrong signal, since a 100,000-transaction block in its interval is healthy. Age alone
is wrong too, since dead provers at a light load should cost time and refuse nobody. The door closes when more than
200,000 transactions are overdue, or when the node itself lags by a block. Lag is the age of the oldest log end that the
node has heard of and not reached, which compares no two clocks.

**Old blocks.** A node that starts from a snapshot has no earlier history. Asking a peer for each query would need every
method twice. The node instead fetches whole blocks from peers, or derives them from genesis if no peer has them, and
answers "cannot tell" meanwhile. The log's position for a hash says whether it could lie in the gap.
