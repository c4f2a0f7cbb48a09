# Should rpc nodes execute, or receive results?

- **Topic:** The log and its followers
- **Summary:** An rpc node executes the chain itself, instead of receiving results.

**Problem.** Every rpc node executes every transaction, so adding one adds a whole chain's work. The other design sends it each
block's transactions, receipts and state delta, which it checks against the header's three roots.

Both were built as processes on loopback sockets, and run at the same time on the same blocks:

    RAYON_NUM_THREADS=8 cargo bench -p kestrel-chain --bench results -- WALLETS TRANSACTIONS_PER_SECOND 10

**Measured,** two runs each, on a 32-core VM that other work had at a load of 160 to 300. CPU and bytes can be trusted more than the times.

| Wallets, rate | Design | µs of CPU a transaction | Bytes a transaction | Checked, after the peer's seal (median) | Outcome known, after acceptance (mean) |
| --- | --- | --- | --- | --- | --- |
| 400,000 at 1,500/s | Executes | 37, 32 | 285 | 49, 55 ms | 1, 1 ms |
| | Receives | 20, 18 | 403 | 66, 71 ms | 1,088, 1,107 ms |
| 4,000,000 at 50,000/s | Executes | 20, 21 | 285 | 463, 770 ms | 25, 125 ms |
| | Receives | 12, 13 | 397 | 1,041, 1,404 ms | 2,232, 3,186 ms |

The peer spent a further 3 to 7 µs a transaction on preparing results, once for all its receivers.

**Executing stays.**

- **Receiving saves 8 µs a transaction under load,** which is 40% of following and about a ninth of the 72 µs that a whole rpc node
  spent in another run. A node that checks what it is sent must still rebuild the trie and hash three roots.
- **It moves the work to the worst moment.** An executing node spreads its work through the interval and has only the seal left. A
  receiving node starts when the peer has sealed and encoded the block. That delay is hidden behind a 15 s proof, so it would not
  show in finality. It would show in everything below.
- **Wallets lose the draft.** A receiving node learns nothing until the block is sealed. It cannot report `refusing` within 250 ms,
  or give a pending nonce that counts a transaction accepted a moment ago, or run a call on pending state. The door's checks of nonce and
  balance would be a block old. The last column measures that wait. A real executing node also trails the log by
  0.2 s under heavy load, which this one does not.
- **The header does not cover all that a wallet is told.** No root holds a sender, a refusal or its reason. The benchmark takes senders
  on trust and sends no refusals. To check them, a node would have to follow the log as well, and for a reason it would have to execute.
- **Someone must send the results.** That would be builders, or a second tree of relays, at 40% more bytes than the log.

**What the comparison leaves out.** Neither follower runs a door, an index or a history, which cost the same either way and are most of
a real rpc node's CPU. There are no denials, so nothing is executed twice, and that favours executing. Neither side uses TLS.
The receiver's encoding is the plainest that works: one message a block, decoded on one thread.

**When to look again** (argued). Receiving has no serial step that grows with the rate, whereas execution is one thread. A node that
serves only finalized history could receive, and so could every node if contracts came to cost far more than payments do.
