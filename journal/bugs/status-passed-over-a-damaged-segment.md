# `status` passed over a damaged segment for hours

- **Topic:** The archive and history

**Found by** a model that read the scrub against the promise that `status` fails if a restore would not work.

**How it showed.** A bit was flipped in a segment that only the archive had, and `status` exited with 0 until the scrub came round. That takes seven hours for each 100 GB.

**Cause.** The listing compared only names, and one slow pass treated the newest segment like the oldest. A new leader also forgot what the last had found.

**Fix.** The listing now compares each object's size and time of writing, and what has changed is read at once. The newest 360 segments and 360 MiB have a pass of their own, of 90 s, since a restored chain needs only those to start.
A segment that was found damaged is marked in the archive, and a new leader reads it first.

**Tests.** `a_segment_that_is_written_over_is_found_by_the_next_listing_and_fails_status`, and those of `scrub` and `suspects` in `kestrel-retention`.

**Cost.** A leader reads up to 8 MiB a second, where it read 4, and keeps about 40 bytes for each segment. Decay with no write in an older segment is still found only by the slow pass. Nothing but reading it can show that, since no store that we support reports a checksum that it has just computed.
`status_fails_as_soon_as_an_archived_segment_has_decayed` was expected to fail, until [a bound and a second store](../a-second-store.md) replaced it. A `status` that read the whole archive would pass it, and would take hours and be out of date when it ended.

**Why no fix is possible.** Take any run in which `status` rightly exits with 0, and any byte of the archive that nothing reads between the start of that command and its end. Flip that byte just before the start, and keep the object's size and time.
Every read gives what it gave before, so `status` exits with 0 again. To be right it must therefore read every byte each time, and a byte can still decay once it has been read. Only the delay can be chosen, and it is the archive's size divided by the scrub's rate.

**Second reading.** [A model that wrote none of the changes](../second-reading-of-changed-tests.md#the-arguments) confirmed the proof, and so the deletion of that test.
