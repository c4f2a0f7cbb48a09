# Decay is bounded and mended, since it cannot be seen at once

- **Topic:** Operating
- **Summary:** Decay is bounded by the age of the oldest check, and mended from a second store.

**The problem.** A dropped segment had one copy. The scrub found its decay late, at seven hours for each 100 GB, and nothing could mend it. A new leader began its pass at a random place, so nobody knew when a segment had last been read.

**The promise was wrong.** A test expected `status` to fail as soon as a bit had flipped. [No system can do that](bugs/status-passed-over-a-damaged-segment.md), and a second model that read the argument agreed.
Two ways to make that test pass were rejected, since neither helps a real archive. A folder's listing could compare `ctime`, which the test's write changes and real decay does not. `status` could read a few segments itself, which is all of them only in a test.

**The bound that holds.** The pass's position and start are kept in the archive. When `status` passes, no segment has been damaged for longer than the age that it shows, and it fails once that age passes `check_within`.
A year at the reference load is up to 560,000 segments of 16 MiB, or 26 days at the usual 4 MiB a second. A fixed pace would therefore break the default of 30 days within the first year. So a pass hurries to take a third of the limit, which for that year is 10 MiB a second.
Keeping the position in the group's state was rejected, since it needs a new command, and so a new protocol version, for a hint.

**The first version broke that bound twice,** as a model that read it found. A pass counted as whole although it had found a segment lost, so the next leader showed a young age and no damage. Now only a pass with no finding counts, and none is saved past one.
And with no record, as after an upgrade, `status` called a check that nobody had made 0 s old. It now says that the first check is running.

## The second store

| Option, all argued | Verdict |
| --- | --- |
| Leave it to the provider's replication | It copies an overwrite or a deletion too, and nothing checks the copy. |
| Write every object to both | Uploads would stop when either is away, which doubles the time in which a restore loses over 10 s. Claims would need a rule for two deciders. |
| **Copy an object before it is dropped, and in the scrub** | Until then the replicas' disks are its second copy. One function fills the second store, backfills one that is added later, and mends either from the other. |

It is off by default, because only the operator has a store that fails apart from the first.

**Cost.** The segments' space twice, and twice the scrub's reads. A chain cannot be restored from the second store alone.

**Tests.** `tests/second.rs` in `kestrel-archive`, and `losing_every_disk::scrubbing`.

**Second reading.** [A model that wrote none of the changes](second-reading-of-changed-tests.md#the-arguments) refuted the first version's bound in the two ways above, and confirmed the mended one. It holds once the first check has ended.
