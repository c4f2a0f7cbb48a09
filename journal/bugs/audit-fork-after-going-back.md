# After a return to 0.1.0, every audit reported a fork

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The operator upgraded, audited, restored the backup with 0.1.0 and upgraded again. Each audit then had a `chain` finding.

**Cause.** The audit knew a restore only by the jump in the updates' numbers, and 0.1.0's restore makes none.

**Fix.** When the point's block is gone, the audit finds when Harrowgate committed the first block after protocol version 1. If that was after the point's block was made, the chain has been upgraded again, and the audit starts from genesis. This also works for a point that 0.2.0 wrote, which a new field in the point would not.

**Test.** `going_back_to_release_0_1_and_upgrading_again_is_no_fork`, which also checks that a lost block is still a finding on an upgraded chain.

**Cost.** A point whose block was made before the first commit after the upgrade cannot tell a lost block from a return. The audit then checks everything from genesis.
