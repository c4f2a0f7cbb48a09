# What a failed send promises

- **Topic:** Wallets and the public ports
- **Summary:** Every error of a send but "in doubt" means "not accepted".
- **Overturned by:** How a node knows: [first-outcomes](first-outcomes.md). Two answers: [repeated-sends](repeated-sends.md)

**Problem.** A wallet that gets an error signs the next nonce and tries again. If the first transaction was in fact
accepted, it pays twice. So every error but -32010 has to mean "not accepted". The reasoning here is argued, and each
case has a test in `crates/rpc/tests/node/sending.rs`.

Protocol version 2 took away the index that this entry asks, and changed two answers: see `first-outcomes.md` and `repeated-sends.md`.

**First guess: an error is safe whenever this call appended nothing.** It is not, because the bytes may be a resend. A node
that is busy, behind or cut off knows nothing about a copy that another node took. And a finalized transaction fails the
nonce check, so the natural answer to its resend is `nonce too low`.

**Chosen.**

| Why the node would say no | What it does first |
| --- | --- |
| A stateless rule | Nothing: every node gives the same answer, so no node accepted it. |
| Load | Asks the log's leader for the hash. The lookups are batched, and come before the signature check. |
| Nonce, funds or quota | Asks for the hash, executes the log as far as the leader reported, checks again, and asks once more, since a copy may have been what took the nonce. |
| The log does not answer | Says "in doubt", even if no attempt left the node. |
| The log says `busy` after more than a second | Says "in doubt": the call may have been sent twice. |

A send that passes against local state pays for none of this. A stale pass is harmless, since execution refuses it.

**A copy still on its way.** After "in doubt", a resend elsewhere could be told `busy`, and the first copy land afterwards.
Having the log remember every hash that it turned away would cost a write for each `busy`, just when it is overloaded. A
deadline on the rpc node's own clock would close the door whenever two clocks were set 5 s apart. So each append carries
a deadline on the *log's* clock, reckoned from the time in the log's last reply, and the node says "in doubt" only after
it. This relies on the two clocks' rates over 5 s, not on their setting. It costs one more round trip on the first send
after a minute of silence. A request delayed between wallet and node is beyond any such rule.

**Found by a test.** jsonrpsee refuses a batch that is too long with code -32010, the very code that means "in doubt". The
router now applies the batch limit itself.

**A resend of a `refusing` transaction returns its hash.** An error would promise that it can never run, and a rebuild can
still include it.

## Lag is not always overload

The door first closed whenever its node was a block behind. After a 90 s Harrowgate outage at the reference load, a node
executes 160,000 transactions again, and on a machine shared with 80 verifiers that turned away 4,794 of 214,876 sends.
With four rival builders it was 3,406 of 89,805. Refusing 1,500 a second does nothing for a node that is busy with a rewind,
so a lag during which few records arrive now gets five blocks' patience. Under real overload 20,000 arrive in well under one.
The first version was also patient with a node whose feed had stopped, which an existing test caught.
