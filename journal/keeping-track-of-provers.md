# Keeping track of provers

- **Topic:** Builders and provers
- **Summary:** Give a block its second prover as soon as one is spare, and ask silent provers what they are doing.

A builder's table of provers comes from the log, where provers announce starts and proofs, and from its own calls.
It was wrong in three ways, each of which cost time. Figures are from the simulation (1 s blocks, 5.5 s proofs, so a
floor of 6.5 s) unless they say otherwise.

## A block never got a second prover later

**How we knew.** In a run of random faults four blocks got one prover each, one of those was cut off, and the head
stood for 13 s ([faults-on-processes.md](faults-on-processes.md)). A block whose twin died was in the same state.

**Chosen.** Whenever a prover can be spared, the newest block that is short of one gets it. A copy that starts `a`
seconds late limits a stall to `a`, so the newest block gains most (argued). The late copy is cancelled when the block
is proved. Otherwise it would be busy for another `a` seconds while every table called it free.

## A builder that was cut off blamed every prover

Each silent prover lost its job in the table and was suspect for 20 s. Back on the network, the builder ordered the
running proofs again on whichever provers were idle, and then had none that it trusted for a second copy.

| Option | Why not (argued) |
| --- | --- |
| Blame a prover only if another answered meanwhile | A refused connection fails at once, so nobody has answered meanwhile. With one block in flight there is nobody else to ask. |
| Blame it only if Harrowgate's heartbeat kept coming | Wrong when only the link to the provers is down, and when Harrowgate is away. |
| Repeat the order until it is answered | A builder that is cut off tries every idle prover, and would start them all on its return. |

**Chosen.** Not to guess whose fault it was. A silent prover is asked `GetJob`, which changes nothing, until it answers.
The answer ends the suspicion and puts its job back in the table. One that is found idle rests for a second, so that
the others have answered before any block is thought to have no prover. That second is the price: it is added to the
recovery when every prover was down. After 20 s a silent prover may get an order as a last resort, which also covers a
prover of 0.1.0 that does not know the call.

A builder that reaches no prover now has none free, so it stops sealing and the next one takes over.

A run that also cut off a participant's only verifier, by mistake, showed a worse effect: 20 blocks were discarded as the
builder returned. In the simulation, it hears Harrowgate before the log, takes proved blocks for unproved, and asks for holds
long enough for a new proof; a leg that an edit waits on is then denied. Now only a builder that has a trusted prover
free, and is not replaying the log, asks for that. That this was the real run's cause is argued, since its logs were not kept.

## Nobody said when a rival cancelled

Cancellations are not in the log. A builder counted a rival's provers as busy for a whole proof time, although the rival
gave them up at the next commit. The same question now goes to any prover whose block has left the tree, or whose job
nobody has mentioned for 2 s. Announcing cancellations in the log would have needed a new stored record, and could be lost.

| Builders, of which one cooperates | Provers | Longest wait before | After |
| --- | --- | --- | --- |
| 2 | 8 | 7.46 s | 7.18 s |
| 2 | 14 | 7.24 s | 6.66 s |
| 4 | 10 | 7.80 s | 7.78 s |
| 4 | 16 | 7.78 s | 6.66 s |
| 4 | 20 | 7.86 s | 6.66 s |

On real processes `rival-builders.toml` still has a worst p99 one proof above the floor. The first guess was that rivals
had taken every prover. The logs show otherwise: the workload freezes the only builder that cooperates, and a rival will
not submit its proved blocks, so the head waits for the rival's own proof. Only a builder that breaks the rules does that.
