# `blocks_lost` named a block that committed

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines on real processes.

**How it showed.** Two banks with legs in block 9 were frozen one after the other. The second update said that blocks 8 to 13 were lost, and block 8 committed under the same hash.

**Cause.** A rebuilt block's kept order comes before its opening, and a loss starts there. The update counted the openings up to that entry, and so was one short. An objection to any entry between two blocks had the same effect.
The simulation's checker had copied the same count, so it agreed.

**Fix.** From protocol version 7, a block that has closed before the loss is not named. Counting only closings would be wrong, since an empty block on a chain with no deadlines has none.

**Test.** The checker of the builder's simulation now has that rule. Without the fix, `seeds_make_nothing_final_past_its_deadline_and_pay_again_once_faults_stop` fails.

**Cost.** Updates are replicated, so this is `Fork::LossSparesClosedBlocks`, and version 6 keeps the wrong number.
