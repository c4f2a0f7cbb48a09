# Checking signatures in batches

**Problem.** Every verifier recovered every sender. That was 38 of its 85 to 110 µs a transaction, and verifiers were most of
the cluster's CPU at the reference load.

**Measured,** as one thread's CPU time, best of five, on a busy 32-core EPYC VM:

| Step | µs a signature |
| --- | --- |
| Recovery, libsecp256k1 (crate 0.31, and 0.33) | 38.6, 38.3 |
| Both weighted sums with arkworks, in batches of 512, 2,048 and 4,096 | 19.9, 14.4, 13.1 |
| The square root that gives `R`, with arkworks, and with k256 | 10.3, 6.0 |

| Option | Why, or why not |
| --- | --- |
| Cache each address's key at the verifier | Argued: among 4,000,000 wallets most senders are new, and a lone check costs nearly a recovery. |
| **The log carries the key; one randomly weighted sum for 2,048** | Chosen. Arkworks was already a dependency of the EVM. libsecp256k1 takes the square root, since arkworks' was the slowest. |
| The log also carries `R`'s y | Would save about 5 µs for 32 more bytes, kept for ever. Not built. |
| Our own sum, with batched affine additions | Argued at half arkworks' cost. Not built: new curve arithmetic does not belong in the one check that guards the cash. |

**Result.** In whole runs a verifier now spends 58 to 70 µs a transaction, everything included. Faster hashing came in at the
same time, so the batch's own share, about 18 µs, is from the table.

**The price** is 65 bytes a transaction in the log, and that a verifier gathers records for up to 1 s. A proposal ends that wait.

**The key is a hint, so no rule of the chain changed.** A sum that fails sends its batch back to plain recovery. A lying door
can therefore cost a verifier half as much again as before, and cannot get an honest block refused. The sum alone would accept
three things that recovery refuses, and each has its own check and test: a high `s`, a zero or oversized scalar, and the key
`(0, 0)`, for which anyone can sign.

The generator draws its one-time keys from a table of 4,096. The sum does not merge equal points, so that gains it nothing.
