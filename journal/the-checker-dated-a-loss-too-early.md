# The checker dated a loss too early

**Found by** the project's CI, where the independent checker once said that a result was taken back although no block could be lost.

**What had happened.** A bank was frozen at head 82. Block 83 did not need it, and committed 14 ms later. A payment was sent after that, and ran on top of blocks 84 and 85.
Those were rebuilt 160 ms after the freeze, as the builder's log shows. So its blocks were lost, and the node was right.

**The cause.** Under protocol version 5 a rebuild waits for a verifier's report. The checker still took it to happen at the freeze.

**The fix.** A loss at an earlier head counts too, but only if that node was seen to take back a proposed block after the send, which never committed, and lay between its head and the transaction's final block.

**The test** is the record of that run, which is too large to keep here. **The cost** is that the check now accepts that one more case. In that record 1,587 early results must stand, where 1,593 did.
