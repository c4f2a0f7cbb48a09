# Longer proofs started before their limit

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines on real processes.

One amendment took a chain from 5 s proofs and 10 s to settle to 15 s and 40 s. With no fault, every payment of the next 5 s expired.

**The cause.** A longer limit holds only after a notice of 5 s, since wallets may have been told the shorter one. The proofs were checked against the new limit, and started with the next block.

**The fix.** From protocol version 7, an amendment whose proofs do not fit the outgoing limit starts at a block that lies past the notice. That covers two amendments in quick succession too.
Refusing it would have been simpler. But this amendment is the manual's remedy for slow proofs, and an operator needs it in a hurry.
We first counted the blocks from the present. A model that tested the fix amended late in a stall, and the blocks that caught up used up the count. It now starts from the end of the last block that has opened.

**Cost.** Such an amendment, and any change that follows it within the notice, starts up to four blocks later, and in a stall by as many more as that has lasted. Blocks that fill up come sooner than their interval, so on a full chain the wait can still be too short.

**Tests.** `one_amendment_that_lengthens_the_proofs_and_the_limit_expires_nothing` and `longer_proofs_wait_for_the_blocks_of_a_stall_too`, in the simulation.
