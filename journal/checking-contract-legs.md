# Checking legs that contracts make

- **Topic:** Testing
- **Summary:** The bench plays and checks legs whose terms depend on execution.

**Problem.** In 0.1.0 the bench made only direct legs, whose IDs and terms are fixed when they are signed. So it passed, run after run, on a chain that one
ordinary payout contract could halt. A contract leg's ID depends on its place in the chain, which the generator cannot know when it signs.

## Where the expected IDs come from

| Option | Problem |
| --- | --- |
| Read each leg from its receipt's events | It takes the chain's word for the very thing in question, and costs a read for each leg. |
| Compare only amounts and allocations | Two legs with swapped IDs, or a counter that a dropped transaction had moved, would pass. |
| Run the contract in an EVM inside the checker | It would share its executor with the system under test. |
| **Follow the counter in the checker** | Chosen. The contract has one word of state, so the checker counts finalized calls in block order, and compares the real counter at the end. |

The checker follows the gateway's table of recent IDs in the same way. So it can say which repeats must revert and which Harrowgate must deny, instead of allowing either.

## Bursts

- **A burst has its own wallets, and is in no other figure.** The question is how long everybody else waits. A reverted repeat is finalized, and 5,000 of them would
  otherwise set the phase's percentiles.
- **Each kind has exactly one right reason.** We first thought of letting the counter choose among revoked, missing and unaccepted allocations. A refusal has no place in
  its block, so the checker could then only have allowed any of three reasons. Eight revoked allocations vary the leg just as well.
- **Repeats seek out forgotten IDs.** After 7,000 legs the gateway still remembers about 95% of them, so repeats picked evenly would nearly all revert, and hardly reach the hold
  list. Every second repeat takes an ID that has been overwritten.
- **Stored bytes are shown part by part.** The size of the log's whole folder grew by 13, 27 and 88 MB for bursts of 2,500, 5,000 and 10,000, which looked worse than linear.
  Part by part, the jump was the tables' first flush, which made a third copy of records that the Raft log and the journal still held. The Raft log alone took 531, 534 and 628 bytes
  for each leg. The last is probably copies that the generator sent again on an overloaded machine; we did not count them. With two rpc nodes and two builders, overload doubled the bytes in
  some runs, so the script uses one node of each role. `docs/workloads.md` has the table.

## Making the tests fail on 0.1.0

The tests on real processes assert outcomes and holds, never speed. To fix the order of events they pause a role while they send, and they pause the verifiers so that no commit
can end a hold before it is read.

| Test | On 0.1.0 |
| --- | --- |
| 3,200 counter legs on a revoked allocation | The payment behind them had no outcome after 120 s. |
| 3,200 claims of one false deposit | Every outcome was right, only slow. It fails there only because 0.1.0 has no count of wrong predictions. |
| 990 legs with the block number in their `ref` | 60 were refused `allocation_insufficient`. |
| A good leg behind its sender's bad one | It stayed held. |
| A leg signed after the expiry | It settled. |
| Cash from a false claim | The bank's whole balance was held. |
| A stranger's bad leg ahead of two good ones | The second settled in place of the first. |
| An idle chain | Two more blocks never came. |
| Blocks of one second | Four pairs of neighbours shared a second. |
| Expired permits, with the provers paused | 28 of 38 succeeded. |
| A confirmer changes | The audit passed a block that lacked a confirmation. |

Two first attempts passed on 0.1.0, and so proved nothing:

- For the expiry we asked for the same terms again and again, waiting for each refusal. But the commit that made a refusal final also ended the hold. The late leg has to come before any commit.
- For the false claim we put all three transactions in front of the builder at once. They then went to Harrowgate in one call, where 0.1.0 did see the dependence. The fault needs the first
  question to be still unanswered when the others execute, so the test pauses Harrowgate instead. The claim must also come from the same contract as the bad leg.

We could not fill the log's backlog with control records: a node may publish only 1,024 a second, so 2,500,000 would take minutes. The test publishes 5,000, and waits for a commit past them
with no transaction sent. It cannot run on 0.1.0, whose calls differ; the idle chain's test shows the same cause there.
