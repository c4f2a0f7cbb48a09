# Metering work

- **Topic:** The chain's rules
- **Summary:** Count work in measured time, since gas does not measure it.

**Problem.** Gas does not measure time. A payment runs at about 2,400 Mgas/s and a KZG check at 28, so a hundred transactions of 16.7 Mgas made every payment wait 170 s.
Senders' gas budgets did not help, since each wallet stayed inside its own. [Deferral](deferring-heavy-work.md) needs a measure of time that is the same on every node.

## Where the meter sits

| Option | Result |
| --- | --- |
| Reprice gas | Blocks would not be valid Ethereum. In the model, honest calls at 6,000 a second still waited 14.6 s. |
| Read the meter after a precompile returns | In the model, one call from each of 100 wallets cost payments 53 s. |
| A revm inspector | Not tried. It would add two hooks to every instruction, and still see a precompile only from outside. |
| **Our own copy of revm's frame loop** | A table lookup and a subtraction before each instruction. It replaces about 30 lines of revm, which an upgrade must compare. |

A precompile's price is inside revm, and working it out again would be a second copy of modexp's formula. Instead the precompile gets only as much gas as the work that
is left can pay for. Each checks its price before it starts, so a heavy one fails at once. One that fails is charged for all its gas, which keeps a transaction's work
independent of the limit. So a speculation that ran under one limit can be used under another.

Cold reads are charged just after they happen. Telling beforehand would double the journal's lookups, and the overrun is one read.

The meter's cost is within the noise for the reference mix. `cargo bench -p kestrel-chain --bench execution -- 2000 10000` on one thread took 2.81, 2.63 and 3.04 s of user time before it,
and 2.83, 2.71 and 2.97 s with the meter and deferral, in alternated runs at a load average over 300. That time includes sealing and making the transactions.

## Back ends

blst and AWS-LC build with a C compiler alone. revm's `c-kzg` feature was a wrong turn: its first call loads tables for 2.65 s of CPU time and keeps 100 MiB, on the execution
thread and unmetered. With `blst` alone revm checks the same proofs with no tables.

## Finding the weights

`cargo bench -p kestrel-chain --bench weights` times about 1,500 loops in thread CPU time. These figures come from a 32-core EPYC with a load average of 140 to 150, where the same
loop varied by 1.5 times between runs. The weights therefore describe a machine with every hardware thread busy.

| Guess | What the search found | Change |
| --- | --- | --- |
| A simple opcode takes 4 ns | It takes 3 to 6 ns in a loop, but 18 ns in 24 KiB of shuffled opcodes, which defeats branch prediction. No loop of one opcode shows this. | 5 ns, and 12 ns more after a transaction's first 2,000 instructions |
| A slot's read and write take 1.4 µs | 2.1 times that, in a storage of 400,000 slots | 3.1 µs. Sealing counts for half its CPU time, since it runs on every core. |
| modexp is the slowest, at 30 ns a gas | 0.28 of that, under Osaka's prices | 12 ns |
| P-256 is among the slowest | 111 to 135 Mgas/s on AWS-LC; it had been measured at 31 to 36 | 9 ns |
| KZG takes 25 ns a gas | 28 to 42 Mgas/s, the slowest of all | 30 ns |
| 20 µs covers every direct call to the gateway | `withdrawFor` with the longest texts is 34 µs, and a leg through the payout contract 30 µs | Each transaction brings 35 µs |

The last row mattered. While a payout call was over the allowance, only 8,785 of 10,000 such legs were judged before the debt deferred the rest.

The final weights have yet to be checked on an idle machine. At a load average of 400 the benchmark failed: the reference mix, which had measured 1.03 of its work, measured 1.34,
cold reads and writes of state up to 1.93, and one BLS map 1.30. Every other operation was within the tolerance of 1.25.

## What is not charged in full

Charging 17 ns for every instruction would make a withdrawal heavy. Charging 4 ns for every byte of loaded code would make a transfer of a 24 KiB token heavy, although an
executor analyses it once a block. So both start only past a threshold, and a transaction built for it can take about 150 µs more than its work. Keeping analysed code in the state would
remove most of that.
