# Checking signatures in batches

- **Topic:** Execution and state
- **Summary:** Verifiers check signatures in batches, against the keys in the log.
- **Overturned by:** The sum: [cheaper-verifiers](cheaper-verifiers.md)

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

## A second pass

In a verifier's profile at 22,000 tx/s, signatures were still about 63% of 65 µs a transaction: the sums 49% and the square root 11%.
These are µs of CPU a signature, on a machine at a load of 30 to 200, where one binary varies by a third.

| The two sums | Batch of 2,048 | 16,384 | 65,536 |
| --- | --- | --- | --- |
| arkworks | 17.5 | 15.2 | 11.0 |
| halo2curves 0.10 with its assembly, which has batched affine additions | 19.4 | 9.3 | 11.0 |

| The whole check, with hashing and decoding (`cargo bench -p kestrel-chain --bench signatures`) | 2,048 | 16,384 | 65,536 |
| --- | --- | --- | --- |
| **Our buckets on arkworks' field** | 12.5 to 14.6 | 10.4 to 13.1 | 10.3 to 13.3 |
| Our buckets on k256's field | 15.6 | 15.9 | |

What was kept:

- **Batches of 16,384**, and one sum for both sets of points.
- **Our own buckets, with batched affine additions.** This reverses the verdict above. It is 140 lines with no field arithmetic, and
  is tested against the library on inputs chosen so that points double and cancel. halo2curves was no faster, is slow on the small batches
  of an ordinary load, and would be a third curve library. Below 768 terms the inversions cost too much (138 µs at 32 signatures), so arkworks does those.
- **The square root is a guess.** The door's AVX-512 lanes find it in about 0.5 µs, arkworks squares it again, and libsecp256k1 takes
  over if it is wrong. That saves what carrying `y` in the log would have, with no new bytes and no new trust.
- The three hashes of each transaction run eight at a time.

**Wrong guess:** that k256's field would win, since it has no branches and subtracts in 3 ns against 6. Every library multiplied in 19 to 21 ns.

**Not built** (argued). The endomorphism splits a scalar but removes no additions from a bucket method, so it would save under a tenth.
The sum on the door's lanes would take about 2 µs instead of 8. That is the next gain, and it would put hand-written carries in the check that guards
the cash, shared with the code that it checks.

**Result.** Signatures are about 30% of a verifier, which spent 39 µs a transaction in a whole run with 4,000,000 wallets at 20,000 tx/s on the same busy machine.
At 50,000 tx/s with every role on one machine it spent 52, against 71 before (one run each, on a disturbed host).

**Lowering a verifier's priority was a mistake.** Its executing thread waits for the pool at every read-ahead and seal, so on a full machine the
whole verifier ran at nice 10. One took 51 s to catch up where a builder took 23. With normal priority and eight threads it took 19 s against a builder's 22, at a
lower rate. Signatures also left that pool, where a thread waiting in a seal could pick up a batch of 170 ms.

## Are our own buckets worth keeping?

We would have used the library's sum in their place if it cost under 10% more. The same benchmark, built both ways and
run side by side twice, at a load of 6 to 10. Measured, in µs a transaction for the whole check:

| Batch | 512 | 2,048 | 16,384 |
| --- | --- | --- | --- |
| Our buckets | 20.6, 19.2 | 14.7, 14.8 | 11.0, 12.5 |
| arkworks' `msm_bigint` | 34.7, 24.2 | 22.6, 21.0 | 16.8, 15.6 |

The library costs 25 to 53% more at the size that a loaded verifier uses, so the 140 lines stay. To repeat it, set `FEWEST_TERMS`
to `usize::MAX`.

## What does not change

**The price** is 65 bytes a transaction in the log, and that a verifier gathers records for up to 1 s. A proposal ended that wait, which [made every verifier wake at once](tail-of-an-answer.md#the-real-cause) and was undone.

**The key is a hint, so no rule of the chain changed.** A sum that fails sends its batch back to plain recovery. A lying door
can therefore cost a verifier half as much again as before, and cannot get an honest block refused. The sum alone would accept
three things that recovery refuses, and each has its own check and test: a high `s`, a zero or oversized scalar, and the key
`(0, 0)`, for which anyone can sign.

The generator draws its one-time keys from a table of 4,096. The sum does not merge equal points, so that gains it nothing.
