# 50,000 a second on one machine

- **Topic:** Measurements
- **Summary:** Why 50,000 transactions a second were first missed on one machine.
- **Overturned by:** The design that it proposed: [hold-list](hold-list.md)

Seven processes execute everything, on 32 virtual cores. **The rate was not reached in any run below.** All use
`kestrel bench workloads/50k.toml --verifiers 1`, cut to 30 or 40 s, once each. Only run 4 had the machine to itself. In the
others, other work took a third of it or more, so their rates say more about that work than about the change.

| Run | New since the last | Cores that we got | Finalized/s | Sends in doubt | µs a transaction, all roles |
| --- | --- | --- | --- | --- | --- |
| 1 | Batched signatures | 14 | 24,400 | 759,000 | 911 |
| 2 | The door sheds a standing queue; cheaper Raft entries | 18 | 27,400 | 413,000 | 797 |
| 3 | Verifiers give way; one codegen unit for `chain` | 19 | 38,700 | 1,000 | 711 |
| 4 | Nothing, on a quiet machine | 27 | 43,600 | 0 | 645 |

Run 4 turned 13% away as `busy`, had a worst p99 of the floor plus 2.6 s, and peaked at 37 GiB. Its cores: rpc 7.6, verifiers 7.3,
ledgers 3.6, builders 3.5, logs 2.5, generator 1.0.

With the same binary and 100,000 a second offered for 50 s, blocks committed 34,000 a second, 22% below run 4. Memory stayed at
38 GiB and every accepted transaction ended. The generator's one thread fell 12 s behind, so the door saw less than was offered.
A quarter of that thread was B-trees of vacant nonces, which are now hash maps. That run has not been repeated.

## The wrong guess: that total CPU would decide it

Run 4 left five cores idle. A timeline of samples for each thread showed the builder's chain thread always running or waiting for
its own seal and read-ahead. It spent 15 µs a transaction, where a verifier's spent 6 on the same blocks. The difference is
rewinds. Nearly every answer from Harrowgate holds a denial, and by then the draft has also executed the next request's
transactions, so each runs about three times (argued from that ratio). rpc nodes inherit the builder's lag, since a late denial
rewinds them as far, and then close their doors.

| Option | Outcome |
| --- | --- |
| Put off a denial while there is a backlog | Not built. The builder would ask for holds on legs that depend on a denied one. |
| Wait for each answer before executing more; or ask in larger batches | Not built. Argued at 0 to 15%, and slower to report `refusing`. |
| Ask for holds from the calldata, before executing | Not built. It would hold cash for transactions that never run. |
| Keep a trace of each EVM run, and repeat its writes if its loads are unchanged | Built, measured and removed. See below. |
| **Read ahead for the next steps while these execute** | Kept. The thread had waited about 15% of its time for it. The gain is argued: it has run only on a busy machine. |

The operator's balance differs after every rewind, so a trace kept the fee as an addition, and a run that read the operator
left none. Legs always ran again, since the gateway's running hash had changed. The first version wrote only the accounts that
had changed, and so lost the storage of a contract whose account had not. The rewind property test caught it.

Measured with the execution benchmark, as the executing thread's CPU time for 100,000 transactions among 400,000 wallets, each run
three times. These are the last two blocks of two runs each way, side by side on a busy machine.

| | First runs | Runs after rewinds | At the seal |
| --- | --- | --- | --- |
| Without traces | 710 to 750 ms | 1,340 to 1,470 ms | 9 to 15 ms |
| With | 860 to 1,000 ms | 950 to 1,050 ms | 34 to 42 ms |

That is 9% under heavy rewinding and a loss under light, for a second way of applying a transaction. The EVM was not the cost of a
redo: decoding and the overlay's hash maps are. What is left to try is to redo only what a dropped leg touched, and to keep the
draft's cache across a seal.

## Smaller changes

- **A standing queue at the door is cut from 1 s to 0.2 s.** Wallets resend after 1 s, so under overload nearly every accepted
  send was checked twice. A burst still gets its full second.
- **A verifier's compute threads ran at nice 10,** which was [later undone](batch-signatures.md). They start on a proposal, just as rpc nodes and the other builder seal it,
  and have 15 s to spare.
- **The allocator keeps freed memory for 30 s.** Clearing pages was 10 to 27% of chain threads' samples in run 1, which already
  kept it for 10 s, and under 4% of an rpc driver's in run 4. Much of the first figure is probably growth, before the first commits.
- **One codegen unit for `chain`** was not timed alone. Link-time optimisation [gained nothing](state-trie.md).

## 535 legs refused for no visible reason

An overloaded run had refused 535 good legs as `allocation_insufficient`. The ledger was right and the generator was wrong. It gave
back a leg's unit when one copy was turned away as `busy` while another was in doubt, that copy landed, and a later leg claimed the
same unit. [The generator's entry](load-generator.md) had guessed this. To test the guess, run 1 was made with that fix taken out, and
had 48 such refusals. With the fix, run 2 and a smaller run had none, among 413,000 and 284,000 sends in doubt.

## The next design, as it was argued before [it was built](pacing-the-draft.md)

Read each withdrawal's leg from its calldata on arrival, and ask Harrowgate only whether it would be **denied**, holding
nothing. A denial names a transaction and a digest of its legs, so a wrong prediction is never used. Nothing need wait for the
answer: a saturated draft is already a round trip behind the log, so denials would reach it before their transactions, and
rewinds would vanish just when they hurt. It would not be enough alone. At 645 µs a transaction, 50,000 a second needs all 32 cores.
