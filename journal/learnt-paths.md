# Calls run along paths that a node learns from revm

- **Topic:** Execution and state
- **Summary:** Legs and token transfers replay a recorded run of revm under guards, and stale speculations are mended.
- **Overturned by:** Mending: [waves](waves.md)

**Problem.** One thread executes, and it stopped the chain at 250,000 to 450,000 transactions a second. A model that profiled release 0.5.0 found 2.2 to 3.4 µs on that thread for each transaction, and about 5 more on the threads that speculate.
Every leg ran on revm there, since each moves the gateway's running hash. So did every token transfer whose balances had just changed, and with a few busy accounts that is many.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Handwritten paths for known code hashes | That model's prototype: the serial part fell by 28% with legs, and by 34% with the development token too. CPU fell by 4% and 14%. | No user deploys that token. Each compiler version, setting and constant gives OpenZeppelin's another hash, so a list would recognise almost nothing. |
| Recognise a token by probing it | Not built | No number of probes shows that a contract has no other branch, and a wrong root is the worst bug that we can have. |
| Compile contracts to machine code | Not built | It is a large dependency, must learn our meter, and still redoes a whole call on a conflict. |
| Waves: plan in parallel, give keys dense cells, and do the arithmetic on one thread | Its prototype: 0.19 µs serial without the rules' bookkeeping, which it put at 0.5 to 0.7 more. CPU 5.9 against 9.9. | It needed handwritten plans, and a second path through the rules. Mending, below, is its idea inside the speculation that we had. |
| Execute by partition, with commutative credits | Its prototype: 7.4 and 7.9 µs of CPU against 7.6 and 7.8, and 0.11 serial against 0.2 | One transaction in 1,250 has a bad leg, which would stop every partition. |
| **Record a run on revm, and replay it under guards** | Below | Chosen. |

## How it works

An inspector keeps a shadow of revm's stack and memory, whose words are expressions of the call's input and the state. Each branch, offset and jump that depends on one becomes a guard.
So does all that sets a slot's price: which slots coincide, and which values are zero or unchanged. A call that passes has the first one's gas and work, apart from the price of its data.

- An expression becomes a step only when a guard or an effect needs it. That removes the dead code, and it makes two paths identical up to the guard where they part, so they form a tree with no merging.
- A batch's calls follow their paths in lockstep, so their hashes share vector lanes and their reads overlap. That needs no guess at where a token keeps its balances.
- Most steps do not depend on the state. If something that a speculation read has changed, the executing thread *mends* it: it repeats only the other steps, and keeps the logs and the gas. Payments are mended too, and a sender's later transactions no longer lose their speculation to the nonce.
- A payment's ID and its time of acceptance travel in the access list. We first allowed one bare address there, which sent our own examples' payments to revm. Now any short list passes that names no contract on the path.
- Wallets send the estimate exactly, so a margin of gas would have missed them. The recorder works out the least gas from the rule for `SSTORE` and the 64th that each call keeps.

**Its own cost.** No transaction pays for a recording. So a thread records about one in 256 of its runs on revm, by work, and only calls within the 40 µs that each transaction brings. All paths together take at most 16 MiB.

## Measurements

This is `cargo bench -p kestrel-chain --bench execution -- follower 10000000 150000 12 TOKEN`: 46% payments, 46% token transfers and 8% withdrawals, with Zipf senders and payees, and no signatures.
Each run had 8 cores of an idle 32-core AMD EPYC without AVX-512, beside three other runs. The two builds alternated three times. Figures are µs a transaction, as the median and range of 3 to 12 runs.
"Before" is `cda257f6`, with release 0.5.0's executor and trie. The other rows are `6932161f`, whose trie is updated in place, with a switch added that makes `Kind::of` or `Speculations::mend` give `None`.

| Token | Build | Executing thread | All threads |
| --- | --- | --- | --- |
| OpenZeppelin's | Before | 2.12 (1.92 to 2.58) | 17.4 (16.3 to 19.8) |
| | Neither paths nor mending | 2.00 (1.93 to 2.43) | 16.2 (16.0 to 18.8) |
| | Paths | 1.65 (1.23 to 1.68) | 15.4 (13.5 to 16.3) |
| | **Paths and mending** | **1.11** (1.04 to 1.27) | **14.8** (12.8 to 15.8) |
| The same with a pause and frozen holders, behind a proxy | Before | 2.19 (1.90 to 2.65) | 18.9 (17.4 to 23.3) |
| | Neither | 2.08 (1.86 to 2.33) | 18.5 (16.7 to 19.5) |
| | **Both** | **1.31** (1.14 to 1.35) | **15.6** (15.5 to 16.4) |
| One that reads its gas, and so has no path | Before | 2.02 (1.80 to 2.43) | 16.2 (15.6 to 19.3) |
| | Neither | 2.00 (1.82 to 2.21) | 16.5 (15.3 to 16.8) |
| | **Both** | **1.96** (1.89 to 2.19) | **17.9** (16.6 to 18.2) |

So the executing thread takes about half of what it did, where the aim was 0.3, and all threads 0.85, where it was 0.45. The pipeline went from about 360,000 to 480,000 transactions a second.
Within a build, every switch gave the same last block. The two builds' blocks differ, since version 6's manifest changed between them. The commit of paths alone left that hash as it was.

**The worse result.** With the token that has no path, we expected a small gain from the legs and payments. The executing thread showed none, and all threads took 8% more at the median, within the ranges' overlap.
We have not found out whether that is noise. One suspect is that such a token is recorded in vain for ever, once in 256 calls, each time on a newly built EVM. Backing off for each kind of call would end that.

**What is left.** A profile of the executing thread is now flat: inserting into the top layer, copying accesses from other cores, undo entries, and hashing each leg for the hold list take about a tenth each. Hashing the tries is the largest cost overall, and on the speculating threads, probing each layer's filter.
The prototype's dense cells and its one rewind mark for each wave would go after the first of those, and are not built.

## Checking it

`crates/executor/tests/agreement` compares each transaction's result, gas, work and logs with the reference's, and each block's root. It has random programs, five tokens and the gateway, often at exactly the least gas or one less.
A new path must also repeat the call from which it was made, and the shadow is compared with revm's stack at every instruction.

We switched off 42 guards and checks, one at a time. The first tests caught 33. One of the other nine was implied by its neighbours, and is gone: that a stored value differs from the present one. The other eight got cases of their own, which catch them.

**A wrong guess.** We took a payment to the sender to run no code. Seed 316 had a sender with a delegation, and the shadow's check stopped the recording. Such a sender's calls are now never recorded.
About 1,000 seeds have passed, with 1,600 transactions each. A third of those transactions need no EVM.

## The next ceilings

| Ceiling | What we did |
| --- | --- |
| One sender could have 65,536 open, or 3,850 a second with 15 s proofs. | Each transaction that it pays for adds one, up to eight times as many. A flood gains one unit for a payment, where paying off refusals already gave eight. Raising `senderOpen` would have given the same to every free wallet. |
| Eighteen blocks of any size could wait for an rpc node's disk. | They may take 2 GiB, or be three. A late disk now makes a busy node lag sooner, where it ran out of memory. |
| A verifier or an rpc node hashes on eight threads, and speculates on four. | Left. The study put those ceilings at 590,000 and 710,000 a second, and more threads take cores from the lead on a shared machine. |
| A block's default limits carry 500,000 a second. | Left, since an amendment raises them. |

The study also ruled out a stream of results for rpc nodes, which saves about 1 µs on three nodes. Rpc nodes with a slice of the state cannot serve calls, and dissemination apart from ordering would still send each follower every byte.
