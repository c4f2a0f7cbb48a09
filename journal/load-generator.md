# A generator that shares a machine with the cluster

- **Topic:** Testing
- **Summary:** The generator is cheap enough to share a machine with the cluster.

The target is 50,000 transactions a second on one 32-core machine, generator included. With the reference mix that is also
12,000 edits and, at 0.1 a second for each of 850,000 open transactions, 85,000 status queries a second. Whatever the generator
burns, the cluster loses. The costs below are argued from per-core rates unless they say measured.

## Signing

| Option | Cost at 50,000/s | Why not |
| --- | --- | --- |
| libsecp256k1 on a pool of threads | 1.2 cores (41,000 to 45,000/s a core) | The hash is known only after a trip through the pool, which adds a queue to every latency. |
| Sign everything beforehand | none during the run | Nonces depend on refusals, and legs on edits. |
| **One-time keys from a table of 4,096** | two modular multiplications and three hashes each | Chosen. |

Reusing a one-time key gives away the signing key, but the development keys are public, and the signer takes only a wallet's
number. Recovery costs a node the same. Signing is then cheap enough to do on the thread that owns the state, and to do again for
a resend, so no raw bytes are kept.

## Reading four million balances

One call for each balance is 8,000,000 calls. A deployed reader costs a block of set-up, and state overrides would have been a
feature built for the bench. An `eth_call` with no `to` runs its input as creation code and returns the "code", so a short loop
followed by 750 addresses returns 750 pairs of balances from any Ethereum node. Measured, on a machine with a load average near
200: the closing reads, the checks and the report for 4,000,000 wallets and 1,500,000 transactions took 13 s together.

## Which nonce after a refusal

Going back to the refused nonce and counting up is right after a dropped leg, but wrong after `busy`: the higher nonces are parked
and still alive, so each new payment collides with one. A wallet instead keeps the set of nonces that it knows to be refused, and
takes the lowest. That is right in both cases.

## When a client stops being open loop

The first version gave a node that had left a request unanswered for 1 s only one request every 100 ms. That is right for a
paused node. In a 50,000/s run on a starved machine every node was slow, and calls waited a median of 10 s *in the generator*
(measured). The latency was honest, since it runs from the scheduled time, but the door never saw the rate that the report called
offered. Now a slow node takes full batches when no node works. That run has not been repeated since.

The same run cost the generator 33 CPU-seconds and 1.6 GiB for 1,500,000 transactions, most of them sent more than once. It has not
been profiled.

## A refusal needs evidence

Classing by reason alone would call any `allocation_revoked` "overtaken", and so hide a ledger that denies good legs. Each class
needs a cause in the history, at the right time. The first runs showed two mistakes, both the generator's:

- A leg in a shuffled batch picks its allocation up to 200 ms before it is sent, so an edit can overtake it before it leaves.
  One leg in a run of 28,000 transactions was called unexplained.
- Two `allocation_insufficient` refusals in an overloaded run had no cause. A leg turned away as `busy` gave back its claim on a
  unit even while an earlier copy was in doubt, and that copy could still land. This is the likely cause, found by reading. The
  claim is now kept, and an overloaded run of 1,500,000 transactions had no such refusal.

## Order, from outside

A client cannot see the log. It can still check that a transaction accepted before another was sent comes first in the chain, if
"accepted" is taken as the latest acceptance among it and its wallet's lower nonces. Otherwise every parked transaction would look
like a reordering.

## 100,000 a second

The thread that owns the state spent 10 to 13 µs a transaction at 15,000 a second (`perf`, busy machine), and once fell 12 s behind at
100,000. Three things left it.

- **Signing** moved to the network task that posts the batch. The objection above was a queue in every latency, but that task was
  already on the path. It reports each hash before it posts, so no answer or outcome can arrive ahead of its hash.
- **Poll timers** are gone. Many Poisson processes are one, whose events pick a waiting transaction evenly.
- **A large block** is taken in 2,048 outcomes at a tick, so sends do not stop for it.

Measured once, offering 100,000 transactions and 12,000 edits a second for 20 s with a load average over 100: that thread spent 3.2 µs a
transaction and the others 4.8, and sends left a median of 4 ms late (p99 0.3 s). Two thirds were turned away, so there were fewer polls
and outcomes than a cluster that kept up would give. Splitting the wallets among threads was not needed.
