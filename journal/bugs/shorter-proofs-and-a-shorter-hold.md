# Shortening proofs and the hold time together livelocked the chain

- **Topic:** Rules of the chain

**Found by** a model that tested amendments from outside.

**How it showed.** One amendment set proofs to 1 s, and the hold time and its cap to 6 s. Under ordinary revocations the head then stood for 46 to 95 s at a time, and hundreds of blocks were discarded.

**Cause.** The new hold time was checked against the newest proofs, and applied at once. But the blocks before the amendment keep their 15 s proofs, however often they are rebuilt, so each lapse discarded the same blocks.

**Fix.** Under protocol version 5, a hold time that the operator has chosen is never less than twice the finality time of a slower block that has yet to commit. Version 4 is frozen, so there the API turns such a command away.

**A wrong first step.** The first version also raised the hold time of a chain whose operator had never set one. The simulation's check that banks wait no longer than lapses explain failed on three seeds. The rule now covers only a chosen time, and the simulation's model has it too.

**Test.** `a_shorter_hold_time_waits_for_the_blocks_that_keep_their_longer_proofs`, with one command and with two.

**What it costs.** Until the amendment's block is next, a bank's edit can wait as long as it could before.
