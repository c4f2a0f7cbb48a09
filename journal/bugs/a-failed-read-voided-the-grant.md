# One failed read voided a review's grant in silence

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, in four runs of four with a fault that it aimed.

**How it showed.** `reopen` had said that payments up to block 24 would run again. At the next run one read of that block's record failed, the grant fell to the restored head, and Harrowgate reopened. Final payments expired.

**Cause.** The search reads the last block's record a second time, for what that had postponed. A failure there gave up the grant, and was no gap.

**Fix.** It is a gap, and so are more postponed transactions than fit. So the search is repeated, and `reopen` needs consent.

**Test.** The finder's script, which fails one chosen read by a preloaded library. The project's own tests cannot fail only the second read.
