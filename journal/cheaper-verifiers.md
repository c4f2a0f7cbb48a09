# Cheaper verifiers

- **Topic:** Execution and state
- **Summary:** Signatures are summed on vector lanes, a participant's second verifier executes nothing, and one participant runs the reference code.

**Problem.** Forty participants run two verifiers each, and all 80 checked every signature and executed every transaction. That was about 1,840 µs of CPU
for a transaction, and four fifths of the reference deployment's memory. One honest participant must still stop an invalid block, and losing a verifier
may cost wallets 0.5 s.

Unless a figure says otherwise, it is one run on an 8-core VM that also ran the whole cluster and the generator, and was nearly saturated. That VM is about half as
fast as the one behind the 1,840, so only ratios carry over.

## The roofline

One verifier must do this for each transaction. The floors are worked out from operation counts at about 3.5 GHz, with eight lanes.

| Work | Floor | Why |
| --- | --- | --- |
| The signature | 1.3 µs | 48 point additions of 11 multiplications, and a square root of 270, at about 1.3 ns each, with their additions |
| Its hash, sender and signing digest | 0.2 µs | Four Keccak permutations |
| Execution | 1 to 2 µs | Half are token transfers in the EVM |
| The three roots | 2 µs | About two changed leaves and their branches, bound by cache misses |
| The feed and the checkpoints | 0.5 µs | 170 bytes in, and 76 out |

That is 5 to 6 µs, or 220 for 40 verifiers and 440 for 80. Real code is two to three times its floor, so 650 needs both a cheaper verifier and half as many.

## Signatures

The sum of a batch was 8 of the check's 11 µs. [The earlier entry](batch-signatures.md) kept it off the vector lanes, so that the check would share no code with admission. Two
things changed that. A reference participant now shares none of either. And the sum is compared with a random multiple of `G` from the library, so a fault in the lanes fails
a batch and cannot pass one.

| Layout | Verdict |
| --- | --- |
| Sort into buckets and add in affine form, eight pairs at a time | Argued: 6 multiplications for 11, but sorting, gathering and an inversion for each round. It needs large batches. |
| **Each lane takes one byte of the same number, and has its own buckets** | Kept. Nothing is sorted, no lanes collide, and the buckets take 132 KB. |
| Digits of 11 bits | Argued: five vector additions for six, but 1.3 MB of buckets. |

The lanes cannot add a point to itself, which a hot sender's key would cause all the time. Starting each bucket at a secret random point removes that case.

`cargo bench -p kestrel-chain --bench signatures`, in µs for the whole check with decoding, on the 32-core VM under load:

| Batch | 128 | 512 | 2,048 | 16,384 |
| --- | --- | --- | --- | --- |
| Before, from the earlier entry | | 19 to 21 | 15 | 11 to 12 |
| On lanes | 9.7 | 7.1 | 4.5 | 5.1 |

Large batches no longer gain, so a verifier gathers 4,096 at most. The sum is now a third of the check, and the rest is spread over conversions, RLP and hashing.

## The second verifier

| A standby that | Costs (argued) | Verdict |
| --- | --- | --- |
| Executes, and skips signatures | 75% of a verifier, once signatures were cheap | Too little gain |
| Applies its twin's state diffs | 35%, and the whole state in memory | The reference deployment could not fit in 14 GiB |
| Keeps nothing, and takes a peer's snapshot | Nothing | 9 s for 4,000,000 wallets, and a lost site asks for forty at once |
| **Copies its twin's checkpoint files, and decodes nothing** | Measured: 2% | Kept |

All of them need the twin's verdicts to outlive it. A confirmation used to sign the proof too, which does not exist until the block is due. The standby could have signed on
its twin's word, but then a node signs for a block that it never checked. So in version 2 a confirmation signs the block alone. Harrowgate checks the proof itself, as it always did.

The standby watches the length of the hold list, not the clock. Verdicts that are late by the clock would wake every standby in any outage or overload.

**Two wrong guesses.**

- The estimate of a start first used the twin's time on the clock. On a saturated machine that grew, 30 of 40 standbys woke at once, and the worst window went to 2.8 s over the
  floor. It now uses CPU time, and no later run woke one for lack of cores.
- Checkpoints of committed blocks were to be enough. But a start then executes the 17 s that are in flight, and at only 20,000 a second the estimate passed the limit and the standbys
  woke. So a verifier now saves its tip, which costs nothing more, since it replaces the other checkpoint.

**At 170,000 a second every standby still woke,** on 8-core machines that each had an active verifier too, and the machines then ran at 90%. A start there takes 4.5 s to load, and the replay of
even a few seconds uses the rest. So waking was right by the rule, and made an overload worse. A standby now verifies beside a healthy twin only if its machine has had the idle cores for it, and
bears longer with a twin that is behind and still advancing. The price is that on such a machine, losing a verifier costs seconds. This last change has unit tests, and was not run at that rate.

A start from a block in flight has one danger. If that block is lost, the chain would execute the new entries on the old state, object to them, and get an honest builder barred.
So no update reaches the chain until it is known to follow that block. Builders and rpc nodes cannot start that way, since they need the legs and receipts of the blocks in flight.

## What each change gained

At 20,000 transactions a second among 4,000,000 wallets, in µs of CPU for a transaction:

| | Active verifier | Its twin | A participant |
| --- | --- | --- | --- |
| Before | 42 | 42 | 84 |
| The sum on lanes, hashing on lanes as a batch is unpacked, and the standby | 28 | 0.3 | 28 |
| With the new executor and packed leaves, three runs | 27 to 32 | 0.7 | 28 to 33 |

So a participant costs a third to two fifths of what it did, of which the standby is the larger part. That projects 1,840 to between 610 and 720. It was not measured with 40 participants at a high rate.

## The reference participant

It runs `rules::Serial` and recovers each sender with libsecp256k1. It took about 100 µs a transaction, of which 15 were on the thread that executes, both found by subtracting the two fast verifiers
of the same run. It kept pace with 20,000 a second. It is off in `bench`, which measures the fast path, and on in `devnet` and in `init`'s example, where safety matters more than rate.
