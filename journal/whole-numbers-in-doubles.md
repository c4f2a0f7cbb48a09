# Whole numbers in doubles

- **Topic:** Execution and state
- **Summary:** Curve arithmetic in doubles gained a sixth on a processor that never runs it, and nothing on one that does.

**Problem.** Without AVX-512, curve arithmetic is a seventh of [a whole cluster's CPU](the-highest-rate-of-one-machine.md). [The AVX2 code](lanes-for-avx2.md) multiplies nine limbs of 29 bits, which takes 533 vector operations for eight numbers,
and 771 instructions with its spills. The floating-point multiplier reads 53 bits where the one for integers reads 32, so we expected it to gain a quarter or more.

**The design.** A number is six signed limbs, 43 bits apart, each a whole number in a double. A fused multiply-add puts a product into a sum that starts at 1.5 · 2⁹⁵, which rounds it to a multiple of 2⁴³. A second one works out exactly what the first dropped.
That is four operations for each of 42 products, the reduction included, and about 410 for eight numbers with their carries. It passed the same tests as the integers, and a new one for limbs that round either way. The code is in `f8d92dfe`.

Five limbs of 52 bits were argued down, since their low halves no longer add up exactly in a double. Eleven limbs of 24 bits need no second operation, but take 121 products.

## On the machine at hand

µs a signature on one core of a busy AMD EPYC (Zen 5), with AVX-512 turned off, as the best of many rounds.

| | Instructions in a multiplication | Recovery, in batches of 128 | A check, in batches of 8,192 |
| --- | --- | --- | --- |
| Integers | 771 | 16.5 to 17.0 | 5.0 |
| Doubles, as first written | 722 | 15.3 | 4.5 |
| With an empty `asm!` after each product, which stops the compiler from starting every column at once | 616 | 13.4 | 4.3 |
| And one before each column | 640 | 13.7 | 4.4 |
| The third row, with no carry for an opposite, and no blend when every lane adds | 616 | 13.4 | 4.3 |

So the third row was kept, for a gain of a sixth.

## On a machine that needs it

A Zen 5 has IFMA, and never runs this code. These are medians of three alternated runs on idle Zen 3 machines, which do.

| | Recovery | A check |
| --- | --- | --- |
| One thread: integers; doubles | 20.2; 19.5 | 5.9; 5.8 |
| All 32 virtual cores busy: integers; doubles | 31.7; 32.7 | 8.8; 9.1 |

**The gain was gone, so the integers are back.** They need no unsafe code, and have had more readers. We did not prove the cause. A number takes 384 bytes in doubles and 288 in integers, and every product passes through memory, which probably costs
the older processor more. In its profile, the formulas around the two multiplying functions had over a third of the curve's samples. The mistake was to tune code for old processors on a new one with its features turned off.

The last row also shows that a thread takes over half as long again when all the others are busy. So those 32 virtual cores behave as 16 cores with two threads each.

## What was kept

| Change | What it gains by itself |
| --- | --- |
| Each batch inverts by Lehmer's method, and not with arkworks | About 8 µs a batch. With IFMA, a recovery among 8 went from 6.1 to 5.1 µs, and among 16 from 5.1 to 4.5. |
| A packed point has two numbers, not three, and is unpacked where it lies | With the row above, a check among 32 went from 18.3 to 16.4 µs with AVX2. Large batches are unchanged. |
