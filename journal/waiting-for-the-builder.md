# Edits wait for a builder that has guessed wrong

- **Topic:** Legs and the hold list
- **Summary:** After a wrong prediction, banks' edits queue briefly until the builder has caught up.
- **Overturned by:** After how many: [a-commit-of-64000-legs](a-commit-of-64000-legs.md). From version 6: [edits-on-notice](edits-on-notice.md)

**Problem.** A builder predicts Harrowgate's answers from its copy of the allocations, and Harrowgate stops at the first wrong
one. A bank that edits between the copy and the call therefore costs the builder a round trip, and can do that for every transaction.
In a model of the hold list, a bank that aimed at 200 withdrawals forced 200 round trips. With edits held back after a wrong
prediction it forced 2. At the reference load, with 60 aimed edits a second and a 20 ms round trip, the builder carried only 84% of
its load without the wait. With it, the builder kept up and edits took 20 ms longer at p99. These figures are simulated.

The model also ruled out going on past a wrong prediction: the later questions may be ones that no true execution asks, and holding
their legs is what let a stranger pin a bank's cash under version 1. So the question was only where an edit waits, and for how long.
The options below were argued, and only the last was built.

| Where a write waits | What is wrong with it |
| --- | --- |
| In each replica's API, which reads the machine's state before it sends | A replica that lags sends anyway, so the builder is not safe. The simulation would not run the same code. |
| The machine answers "not now", and the API sends again | A write must land between two waits. After a 5 ms wait the gap is about 5 ms, and a replica that is 20 ms from the leader could miss every gap. Each retry is another Raft entry. |
| **In a queue inside the machine** | It is more state to store, and the result is not in the entry's reply. |

**Chosen: the queue.** When a wait ends, every queued write applies, in order, before another wait can begin. So no write waits
twice, by construction. The result needs no new path, because each result is already stored under its command ID: the replica waits
until the wait's number has passed, and reads it. It waits outside the batcher, whose eight slots would otherwise fill with banks'
writes and hold up a freeze.

**Bounds.** A wait is never extended, and ends at the first command after 900 ms. The leader adds a command every 60 to 80 ms, which keeps it
under a second. A queue of 16,384 writes ends it sooner.

**A first idea that was not enough.** Bounding each write's wait still lets a broken builder start the next wait at once, and a bank
that sends one edit after another would get one a second. Pausing only after a wait that ran to its limit fails too, since the builder
can say that it has caught up at 890 ms. So every wait is followed by a pause as long as itself. An honest builder's waits last a
round trip, so its pauses cost little. Against a builder that is always wrong, exactly half of the writes in the test are queued. The
price is that a hostile bank gets half of the time too, when a builder needs over 900 ms to catch up.

**What does not start a wait.** A wrong end of a block, since no edit changes that. A wrong reason for a denial, since execution goes
on in the same way. A call that does not follow the list can neither start nor end one, so a stale rival has no say.

**Expiries wait too,** or a bank could aim those instead. That is safe because a leg is also judged by its transaction's timestamp.

## The other wait: an edit that needs held cash

Holds used to have deadlines of their own, which builders renewed. Now a hold lasts as long as its entry, and the clock starts only
when an allocation begins to close. An outage in which no edit needs a hold therefore costs no block, however long it is. A second edit
keeps the first one's `closesBy`, since a closing allocation takes no new hold.

When that time comes, the whole list is emptied, not only the part from the hold in question. After 60 s with no commit other edits
are about to lapse too, and each would cut a little further and cost another rebuild.
