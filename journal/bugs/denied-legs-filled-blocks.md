# Denied legs filled blocks that nobody paid for

- **Topic:** Rules of the chain

**Found by** a model that read the fix for [refused gas](refused-gas-filled-blocks.md), and then shown on real processes.

**How it showed.** With one prover, four wallets sent 8,000 calls a second that each made two legs on a missing allocation, and paid nothing. Others' payments took up to 54.8 s, against 30.7 s with a tenth as many calls.

**Cause.** Denied legs count towards `blockLegs`. With provers short a block was as long as a proof, so a modest flood filled it early, and each further block needed a proof's time of its own.

**Fix.** The one for [early timestamps](time-ahead-when-provers-are-short.md). A block spans one interval, and waiting blocks share a job, whose size only paid gas limits. In the same run the slowest payment then took 32.2 s.

Denied legs still count, since they bound the hold list and the manifest. A transaction brings the work for two legs, and the free income pays for about 7,000 more a second. So by arithmetic it takes over 20,000 refused transactions a second
to fill a block of 2 s, and over 45,000 before full blocks, which take a second each, delay anybody. [Admission](../../docs/admission.md#refused-transactions) ends that after 262,144 of them, and 64 for each further wallet.

**Test.** `denied_legs_that_would_fill_a_long_block_delay_nobody_while_provers_are_short`, in the simulation.
