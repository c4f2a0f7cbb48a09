# Claims trusted the bucket's conditional put

- **Topic:** The archive and history

**Found by** a model that compared Kestrel with what is reported of other S3 servers, and tried that on mock buckets.

**How it showed.** On a bucket that ignores `If-None-Match`, two restores both won epoch 2, finalized different payments, and passed `kestrel status`. On one that refuses the header, a chain from release 0.3.0
upgraded, and could then not be restored, forced or moved.

**Cause.** A claim looked, put with that header, and read back. With the header ignored, two claims could each read back their own bytes.

**Fix.** In a bucket, claimants first agree on the object's bytes, by rounds of adopt-commit over plain puts and listings. All of them then put the same bytes, so it does not matter whose put wins. Epochs, their marks and the marks
of a move all go through this. The put keeps its condition for the sake of release 0.4.0, and loses it at a server that refuses it.

Probing the store was rejected. A probe passes a server that checks the condition without a lock, and a chain whose store fails the probe still needs a safe restore.

**Tests.** `of_two_creates_at_once_only_one_wins_at_a_server_that_ignores_its_condition`, `a_create_works_at_a_server_that_refuses_its_condition`, and a seeded search,
`claimants_agree_however_their_calls_interleave_fail_or_land_late`.

**Cost.** A claim in a bucket takes four more calls, and leaves two more small objects. A claim that was interrupted may win against the next one, whose command then has to be run again.
A node of release 0.4.0 does not vote, so the race stays until none runs.
