# Two replacements at once swapped the lead back and forth

- **Topic:** Wallets

**Found by** a model that tested maintenance from outside.

**How it showed.** Retiring both replicas at the leader's site took up to 149 elections, where one after the other took two.

**Cause.** Only the leader's memory said which newcomer was awaited. Each leader handed over to the other, which threw the first newcomer out as abandoned, brought in its own, and handed back.

**Fix.** A new leader takes the joining member that it finds as awaited, for the usual 10 s.

**Test.** `a_new_leader_keeps_the_newcomer_of_the_last`, in `crates/raft`.

**Cost.** After an election, a newcomer that really was abandoned holds the next command up for 10 s.
