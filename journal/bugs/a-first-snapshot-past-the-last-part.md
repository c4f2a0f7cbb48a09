# The first snapshot of the wallets' state was limited to 84 GB

- **Topic:** The archive and history

**Found by** the model that [lifted that limit for other objects](a-snapshot-past-the-last-part.md), by reading the code.

**Cause.** The state is streamed from followers, so its size is unknown when the upload begins. The parts were sized for four times the largest earlier snapshot. With none, or with a much smaller one, every attempt failed at S3's last part.

**Fix.** A failed attempt counts as an earlier snapshot, as far as it got. Each attempt so has four times the room of the one before. Growing the parts within one upload was rejected, since some servers take only equal ones.

**Test.** `an_object_that_outgrows_its_estimate_fits_the_next_upload`, in which a byte stands for a MiB. No state of that size was tried.

**Cost.** Such a state is sent in vain once, or twice if it exceeds 335 GB, before its first upload succeeds.
