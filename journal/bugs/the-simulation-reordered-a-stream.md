# The simulation reordered a stream when it ended a pause

- **Topic:** Links and followers

**Found by** the full check, when seed 12 of the simulation's amendments took another course under protocol version 7.

**How it showed.** A builder predicted that a leg would be held, though its copy's version included the withdrawal of that allocation's acceptance. The simulation allows no such prediction.

**Cause.** The fault was the simulation's. It holds a paused node's messages until the pause is due to end, and ending all faults cut that pause short. So a later batch of sources overtook three that were still held, which a real connection cannot do.
We first suspected that Harrowgate had not recorded the change. A trace of the stream showed that the batches had been sent, and not yet taken.

**Fix.** A batch that is held also holds back the later ones of its stream. No check or seed changed.

**Test.** `seeds_keep_every_promise_while_the_operator_amends_the_rules`.
