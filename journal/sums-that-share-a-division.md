# Sums that share a division

- **Topic:** Execution and state
- **Summary:** Signatures are summed in affine buckets on the lanes, and polls use that sum.

**Problem.** Without AVX-512, signatures were the largest item in [the profile of one machine](the-highest-rate-of-one-machine.md): about 80 of 365 µs a transaction, by estimate. Three verifiers each check every one, and the
rpc nodes recover each sender once at the door and about half of them again for status polls.

Figures are µs a signature, as the best of 12 to 60 rounds on one thread of a busy AMD EPYC (Zen 5). `KESTREL_NO_AVX512=1` gives the AVX2 rows. Repeats of one binary differed by up to a third, so each cell is the better of two.

## The sum

The lanes took one byte of a number each, with buckets that had a `z`. That is 48 additions of 11 multiplications for each signature, whatever the batch. Affine additions take 6 if they share a division, and wider digits
need about 40 of them, so we expected the sum to halve.

| Choice | Why |
| --- | --- |
| Buckets are sorted by size, and eight share a set of lanes | A round adds one point to each, so no two lanes want one bucket, and a bucket is never moved out of its lane. |
| Each pass starts at a secret point, as before | Pairing a bucket's points would save one addition in twelve, but a busy sender's key would often meet itself, and the lanes cannot double. |
| Buckets are weighed by the same routine, in two more passes | The old running sums cost 0.35 to 1 ms for each batch, by count. |
| Long numbers are split by the curve's endomorphism | It removes no additions, but halves the buckets. |

| Batch | 16 | 32 | 128 | 512 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- |
| AVX2, before | 46 | 39 | 14.6 | 7.9 | 6.2 | 6.1 |
| **AVX2, after** | 29 | 18 | 9.4 | 6.1 | 5.0 | 4.7 |
| IFMA, before | 28 | 15 | 5.2 | 2.8 | 2.2 | 2.1 |
| **IFMA, after** | 20 | 12 | 5.1 | 2.8 | 2.2 | 2.0 |

So AVX2 gains a quarter, and IFMA nothing in large batches, where sorting and gathering cost what the multiplications saved. A verifier now takes up to 8,192. Of the 4.7 µs, about 1.5 is the square root that gives `R`,
and about 1 is library arithmetic. The old sum is in `ce322219`.

## Polls

A node checks the signature of a record that another node admitted before it reports a status. It recovered the sender, at 16.5 µs with AVX2. It now keeps the logged key until then, and checks a whole batch of polls with
one sum. If that fails, recovery decides, so a false key still blames nobody. The sum pays from 40 signatures with AVX2, and from 200 with IFMA. The key takes 64 bytes for each such open record.

Checking every record as it arrives was argued down. A given node is asked about only half of them with two nodes, and about fewer with more.

## What did not pay

An AVX2 multiplication of eight numbers is 771 instructions, of which 238 move spilled values. And `memcpy` had a tenth of the samples, called for the 288 bytes of a number in the chain of squarings. Neither was the cost that it looked.

| Try | Result |
| --- | --- |
| Squarings by reference, two at a time | The copies stayed, and so did the time. |
| The chain of squarings inlined, with the even and odd lanes kept apart | 5.1 against 5.0 µs |
| Each column made just before it is carried | 733 instructions, and no faster |
| The two halves' carries interleaved in the source | The same instructions, and no faster |

**Left.** Carrying `R`'s `y` in the log would save each verifier the square root, for 32 more bytes a transaction. Recovery at the door is about 2,200 multiplications, and no way was found to share them.
