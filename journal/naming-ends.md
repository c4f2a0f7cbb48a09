# Naming a block's end in advance

- **Topic:** Builders and provers
- **Summary:** A builder names a block's end when it opens, by when it expects a free prover.

This replaces "Seal only for a free prover" in [Whose turn it is](builder-turns.md).

**Problem.** A block used to take its timestamp from its first transaction, and ran on until a prover was free. With provers short, a transaction could see a
time 21 s before it was sent, and a permit whose deadline had passed still worked. A timestamp near the block's end fixes that, but the first transaction
already needs it. So the builder has to say when the block will end before it knows when a prover will be free.

## Options

A model compared three policies before any was built.

- **Seal when a prover is free**, as before, has stale timestamps.
- **A block for each cut** has fresh ones, but with too few provers its queue grows without limit.
- **Name the cut at which a prover should be free** has fresh ones and no growing queue. A timestamp can then be ahead of a send by up to a finality time.

The builder takes the third. It lays the sealed blocks that have no prover against the time left to each prover, taking every proof length that is still
possible as equally likely. A prover that is expected an eighth of an interval late still counts for a cut. Otherwise the few milliseconds between a cut and its
order would double a block whenever the proof time is a whole number of intervals.

## Guessing far is the expensive mistake

An end that is too near leaves a block waiting for a prover, which the next end makes up for. One that is too far cannot be taken back, and every transaction
in the block waits for it. These cases all come from that. The figures are simulated, with 1 s blocks and 5.5 s proofs.

| Case | The trap | Now |
| --- | --- | --- |
| Provers stop answering | Naming Harrowgate's cap would add a finality time to any blip. So silent provers were left out, and with none left the builder looked at how long its oldest block had waited. But silence is found one prover at a time, so a few that have not been asked yet can look like a shortage. | Each is expected to stay silent for as long again. That one rule covers a blip, a dead prover and an outage, in which blocks double in length. |
| Only the lead cannot reach the provers | It used to lose the lead by failing to seal. Now it kept the lead, and named ends for an outage that nobody else had: the longest wait was 11.5 s, against a floor of 6.5 s. | It ranks itself last once the log shows more provers working for others than answer it. The wait is within a stagger of the floor. |
| The lead restarts | It would read every order as new, and so expect every prover to be busy for a whole proof. | Orders are dated by their timestamps in the log. |

We blamed the first of these for a 2 s cut of every prover that cost 8 s. The new rule changed nothing there: the simulated provers dropped a proof that they could not publish at once,
where the real ones try for 30 s. The rule stayed because it is the simpler one.

## When not to name one

Holding back the answer stops execution, so `refusing` and `pending` stop too. It is the better choice in only two cases.

**More blocks wait than there are provers.** Even at the cap, an outage adds a block for each finality time, and one prover would work that queue off only very slowly.
Holding back as soon as one block waits gives the quickest recovery, but stops execution in every blip. As many blocks as provers can all be taken at once.

**The timestamp is a finality time ahead.** Each block needs a second of its own, so a run of full blocks outruns the clock. With 2 s blocks the timestamp
then comes back by itself. With 1 s blocks it never would, so while it is ahead, a block that follows one that was not full takes two intervals.

## Rebuilt blocks

Harrowgate gives a rebuilt block its old end. We first let the builder find that out from a wrong prediction, since lost blocks are rare. But it then named the log's last cut
each time, and executed and sent the whole backlog once for every lost block. It now remembers the lost blocks' ends.

## A lapse inside the first proof

A hold used to be denied when it had too little time left for a proof. Now a hold has no deadline until an edit waits for it, and the lapse empties the whole list. After an outage of the provers
that is longer than the hold time, a lapse could therefore fall within the first proof, and the head then moved after two proof times instead of one. The
scenario for such an outage failed on that, and was at first loosened. Keeping the proofs of lost blocks until they are rebuilt would help only if the first block had no lapsed hold, which at 3,000 edits a second is unlikely.

No fixed deadline avoids it, since Harrowgate cannot see when proofs start. So the lead builder tells it when the proof of the head's child starts more than one floor late, and Harrowgate then
brings forward a lapse that is due within one floor. The scenario has its old limit again.
