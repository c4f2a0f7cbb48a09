# `status` passed while missing segments waited to be mended

- **Topic:** The archive and history

**Found by** a model that read the scrub's code.

**How it showed.** With several segments of the window removed from the archive, `kestrel status` exited with 0 while some were still missing, and a restore could not have worked.

**Cause.** The scrub found one segment at a time, rested for up to 60 s between passes, and reported only what it could not mend.

**Fix.** The leader also lists the archive every few seconds, and at once when a read finds a segment missing. It reports all that are missing before it mends the first.
An object that is there but damaged is still found only when it is read.

**Test.** `status_fails_until_the_last_of_several_missing_segments_is_mended`, in `losing_every_disk::mending`.

**Cost.** Each leader lists its segments every 4 s, or after twenty times as long as the last listing took, up to 60 s.
