# A short stall or a freeze expired payments that had time

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines on real processes.

With 15 s proofs and 40 s to settle, the manual called a stall of 23 s free. A pause of the builders for 21 s expired the first 2.5 s of payments, in a block that committed 4 to 6 s before their `finalBy`.
A freeze half a second before its block's commit expired half a second of other wallets' payments, for one block in three.

**The cause.** A block that opened late got the whole grace, so its cut-off refused whatever had less than a proof and a third of the slack left.

**The fix.** From protocol version 7, such a block [makes do with half an interval](../a-late-block-keeps-its-start.md) if it then refuses none of its own transactions.

**Cost.** On a busy chain that block can miss.

**Tests.** `a_stall_of_the_builders_expires_nothing_until_it_nears_the_slack` and `a_freeze_just_before_the_commit_expires_nothing_however_the_cut_offs_steps_fall`, in the simulation.
