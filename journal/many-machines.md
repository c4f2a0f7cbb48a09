# What separate machines showed

- **Topic:** Measurements
- **Summary:** What only separate machines showed, such as both of a block's proofs at one site.

All figures were measured on rented AMD EPYC VMs joined by software tunnels. [Scale](figures-of-releases-0-2-and-0-3.md#scale) has the current ones.

## A lost site cost a proof time

With three sites 20 ms apart, cutting one off put the worst p99 at the floor +11.9 s, and cutting its power at +3.2 s.
A single machine cost +0.4 s. A block's second prover only had to be on another *machine*, and the ring of provers
follows their names, so the two were usually neighbours at one site. The second is now picked at another site where
there is one. The same two faults then cost +0.6 s and +1.1 s. One machine could never have shown this.

## Verifiers checked signatures that nobody read

After a power cut on every machine the head stood for 29 s: about 10 s to start, 15 s for the lost proofs, and then
blocks committed only every 0.65 s. The wrong guess was the builders' stagger. It was 27 verifiers to a machine, all
replaying from their checkpoints and recovering every sender, though a committed block's signatures are never consulted.
A verifier now skips them up to the head that Harrowgate's *leader* names at its start; a relay's word would let an
rpc node switch the check off. The gap fell only to 28 s, since loading 27 states at once takes 8 s by itself.

## Half an hour of random faults needs more than 8 cores

The first two runs had 12 confirmers with two verifiers each, and the whole cluster on one 8-core machine. The load
average was 70.

- Seed 1 kept every promise through 484 faults, with 51,185 sends turned away as `busy`. For two minutes the bench saw no
  outcome. Both rpc nodes had been wiped within 15 s, and each listener kept asking for a block in its own node's gap,
  which only a replay from genesis fills. That was the bench's fault, and a listener now skips ahead.
- Seed 2 **failed**. A wiped ledger replica was still copying 1.3 GB when the schedule, which allows 10 s for
  recovery, took two more, so the group had no leader for half a minute and the run was invalid. Afterwards the banks' resends,
  one a second for every unanswered edit, kept 800,000 edits queued until the end, and the books were never read at rest.
  No other check failed. Whether a ledger with cores to spare escapes such a backlog was not tested at this size.

## The black-box check needs a chain of its own

It once reported that the ledger's replicas disagreed after power cuts. The chain still had 180,000 allocations from
an earlier benchmark, which had begun to expire, and the replicas were read one after another. Every difference
was an allocation that had expired in between, and each statement was a prefix of the next replica's.

## 1,000 processes needed no change

Relays held the leaders' traffic level from 100 processes to 1,000. The only fix was to the bench, whose three
listeners all sat on the first host.

## The schedule outran a wiped replica again

Seed 2 was run again with 4 confirmers, on the guess that overload was the whole cause. It **failed** in the same minute, and for good.
Two wiped ledger replicas had been copying for 28 s, and had started again from nothing at an election in between, when the schedule wiped
a third and rolled back a fourth. With one sound disk of five the group rightly elects nobody. Two things are left undone:
the schedule should wait for `/ready` and not for 10 s, and a copy of the tables should survive a change of term.
