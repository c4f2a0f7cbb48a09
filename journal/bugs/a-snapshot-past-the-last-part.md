# A snapshot of over 84 GB could not be stored

- **Topic:** The archive and history

**Found by** a model that compared Kestrel with S3's limits, and showed it on a bucket with a smaller limit.

**How it showed.** The leader uploaded the same snapshot again and again, and none was stored.

**Cause.** Every part had 8 MiB, and S3 takes 10,000.

**Fix.** The caller bounds the object's size, and the archive cuts equal parts to fit. The ledger measures its snapshot first, a move knows each size, and a snapshot of the wallets' state is allowed four times the last one's size.

Parts that grow along the way were rejected. Some servers take only equal parts, and the last ones would need ten times the memory.

**Test.** `an_object_of_any_size_that_s3_holds_fits_one_upload` has S3's limit on parts, and a byte for each MiB. No object of the real size has been uploaded.

**Cost.** The ledger's leader reads its tables twice for each snapshot. A part of a 1 TB snapshot takes 100 MB of memory. A first snapshot of the wallets' state is still limited to 84 GB.
