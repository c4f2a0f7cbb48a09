# A source whose syncs took a second never served a copy

- **Topic:** Links and followers

**Found by** a model that tested slow disks and links from outside.

**How it showed.** An emptied ledger replica was not ready after 240 s and 12 attempts, each of which ended in a connection error. Its sources left `/status` unanswered for seconds.

**Cause.** The store locks a table for several syncs at the end of a flush, and a copy forces a flush. Compaction asked for the tables' size on an async worker, which then
waited for that lock while no other worker watched the sockets. The copy's connection failed its ping, whatever time the attempt had been given.

**Fix.** The size is read off the runtime. So is the last checkpoint, which Raft's own thread read for each snapshot and copy. A reader of the machine that has waited 50 ms for
an entry to be applied hands its worker's other tasks over, since that entry may be waiting for the same lock.

**Test.** `a_source_that_waits_for_its_disk_still_notices_a_cut`, in `crates/raft`. It covers the first of the three changes.

**Cost.** None was measured. A few of Harrowgate's calls still read single rows on a worker, and can hold it up until such a flush ends.

**A test that changed.** `a_source_with_a_flipped_bit_stops_and_the_copy_comes_from_another` took for granted that a restarted copy returns to its first source, and on a loaded
machine it did not. Now the other members are too short of file descriptors to serve until the damaged one has stopped, and the copy starts empty. Its assertions are the same.
