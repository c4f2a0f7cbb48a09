# Whose turn it is, and when to seal

- **Topic:** Builders and provers
- **Summary:** Builders take turns with no election, and provers announce their own work.
- **Overturned by:** Who leads: [hold-list](hold-list.md). When to seal: [naming-ends](naming-ends.md)

Since protocol version 2, the lead is the builder that wrote the end of [the hold list](hold-list.md), and [ends are named in advance](naming-ends.md).

## Ranks follow the last proposer

With fixed ranks, a dead first builder costs a stagger on every block for as long as it is dead, and,
worse, nobody asks for holds between cuts, so `refusing` takes up to 2 s. An election would fix that
and bring back the lease that builders do without.

Instead rank is the distance round the ring from whoever proposed the tip, which every builder reads
from the log. The builder that steps in is first from then on. Being wrong about it costs only
duplicate work. In the simulation (1 s blocks, 20 ms a hop), losing the first builder, two provers and
a verifier at once keeps the longest wait within 650 ms of the floor, against 350 ms with no fault.

Only the first builder asks for holds as legs arrive. If all did, 20 builders would send Harrowgate 20
times the questions. A later one asks about the whole draft when its turn comes, which costs it one
round trip per 1,024 legs.

The stagger is 300 ms. Sealing a block of 100,000 transactions takes over 100 ms, and a stagger shorter
than that makes every standby seal and ask about 8,000 legs on every block.

## Seal only for a free prover

Sealing at every cut and queueing for provers turns a shortage into an unbounded queue. So a block is
sealed only when every earlier block has a prover and one more is free; otherwise the draft runs on
across the cut. With one prover the wait is bounded by the floor plus one proof time.

After an outage the draft has many cuts behind it. Ending at the earliest moves the head soonest but
spends a prover per cut, and starves the cuts still to come. Ending at the latest needs one prover but
waits for the whole backlog to execute. The builder seals as much as is ready, and does so early only
on a prover that the coming cuts will not need.

The first rule for that, and for second copies, counted provers: spare meant more free than the blocks of
one proof time, less those in flight. It assumed that proofs end evenly. On real processes, the backlog of a
90 s outage went into ten blocks at once, each proved twice, and no prover was free for the next 10 s; a
freeze gave a second spike of 23 s in the same way. The rule now lays the coming cuts against the times at
which each prover will be free, and one function serves both uses.

## Provers announce themselves

A standby must know that a proof is under way, without polling hundreds of provers. Had the builder
announced its orders, its death between order and announcement would hide a running proof. So the
prover appends both the start and the result. Builders poll only the provers of blocks in flight, which
detects a death in 250 ms and fetches a proof even while the log has no leader.
