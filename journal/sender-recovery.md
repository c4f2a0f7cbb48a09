# Recovering senders at the door

- **Topic:** Execution and state
- **Summary:** An rpc node recovers eight senders at once, and falls back to the library.

**Problem.** Recovery was 40 of the 190 µs that two rpc nodes spent on a transaction (`perf`, 15,000 a second), and the largest
single cost. A verifier can check many signatures as one sum, because the log tells it the keys. The door has to find them.

| Option | Outcome |
| --- | --- |
| A larger table in libsecp256k1 | Its build script already sets a window of 15, the most that its bundled tables allow. |
| Share inversions across a batch | They are 6% of the library's time in that profile. Doublings and additions are 70%. |
| Compiler flags | Not tried. The useful ones are not portable, and could not give more than tens of percent (argued). |
| Remember each sender's key | The address is not known until the key is. |
| The `asmcrypto` crate, which has eight-lane recovery | Not run. It is at version 0.1, and its batch call returns addresses, where the log needs keys. |
| **Our own eight lanes on AVX-512 IFMA, with the library behind them** | Chosen. |

**Measured,** with `cargo bench -p kestrel-chain --bench door`: all of the door's stateless checks, best of 50 rounds, in two runs
on a busy machine. A batch of one uses the library.

| Batch | 1 | 2 | 8 | 16 | 64 | 512 |
| --- | --- | --- | --- | --- | --- | --- |
| µs a transaction | 49, 57 | 45, 39 | 14, 11 | 12, 11 | 12, 10 | 11, 10 |

The guess beforehand was 6. Left to gain: a third of each addition's multiplications, by making the tables affine. One formula was
worth more than that. A lone send gains nothing, but a door that gets its sends one at a time is not busy.

## Why new curve arithmetic is safe here

[An earlier entry](batch-signatures.md) kept it out of the verifiers. A wrong key at the door would not move cash, but verifiers
would refuse its block. So the lanes are built to fail towards the library.

- They never reject. Whatever gives no key goes to libsecp256k1, so a flood of invalid signatures costs a fifth more than before.
- The addition has no special cases. Equal or opposite points give `z = 0`, which no later step undoes.
- The formulas do not use the curve's constant, so a slipped carry lands on another curve. Library arithmetic checks each key
  against the right one. This does not catch a wrong digit or sign, which only tests can.
- The scalars and the split into halves use library arithmetic, and one half is worked out from the other.

The lanes and the library agreed on 1,000,000 arbitrary signatures, half of them invalid (`KESTREL_SIGNATURES=1000000`), with no
valid one left to the library. Other tests cover the fullest limbs, extreme scalars and colliding points.

## The mistake

The first version passed every test and was several times **slower** than the library. `pulp` compiles a closure for the wide
instructions only if it is inlined, and a closure that could be called twice went through a shim that was not. Every intrinsic became
a call. It was on the main branch for ten minutes, because it was merged before it was timed. `Ifma::run` fixes the closure's kind.
No test would notice this coming back; the benchmark would.
