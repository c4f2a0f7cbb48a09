# A missing object could look like an outage of the bucket

- **Topic:** The archive and history

**Found by** a model that read the code against the manual. It was shown on a mock server, and not on Amazon's.

**How it showed.** S3 answers 403 for a missing object unless the keys may list the bucket, and the manual advises limiting an rpc node's keys to one folder. The node would take each object that it had yet to upload for an outage, and archive nothing.

**Cause.** Only 404 counted as missing.

**Fix.** After a 403, a read lists the object's folder from just before its name. The object is missing if the listing lacks it. If it is listed, or the listing is forbidden too, the archive is unavailable as before.

**Test.** `a_forbidden_object_is_missing_only_if_a_listing_lacks_it`.

**Cost.** With such keys, each missing object takes one listing.
