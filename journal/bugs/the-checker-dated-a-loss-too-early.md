# The checker dated a loss too early

- **Topic:** Wallets
- **Overturned by:** [published losses](../excuses-that-excused-too-much.md), which replace this fix and its test

**Found by** the project's CI, where the independent checker once said that a result was taken back although no block could be lost.

**What had happened.** A bank was frozen at head 82. Block 83 did not need it, and committed 14 ms later. A payment was sent after that, and ran on top of blocks 84 and 85.
Those were rebuilt 160 ms after the freeze, as the builder's log shows. So its blocks were lost, and the node was right.

**The cause.** Under protocol version 5 a rebuild waits for a verifier's report. The checker still took it to happen at the freeze.

**A first fix that was too loose.** Any earlier freeze counted, if that node was seen to take back a block after the send. A model that read the change rejected it: one freeze, early in a run, then excused every later rebuild that had no cause.
In that run's record 1,587 early results still had to stand, of 1,593, which made it look harmless. But a correct run has no such rebuilds, so that count said nothing.

**The fix.** The freeze must also be no older than the lost block, which is dated by the first send of any transaction that was shown in it. Whether a block committed is read from Harrowgate's own list.

**The test** is `test_rebuilds.py`. Two of its four cases fail with the first fix. The record of the failed run was not kept, so the first case is a small copy of its story. **The cost** is that the check accepts that one more case.
