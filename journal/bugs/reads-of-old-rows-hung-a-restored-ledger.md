# Reads of old rows hung a restored ledger

- **Topic:** The archive and history

**Found by** a model that tested restores of aged chains on real processes.

A restored replica fetches its [runs of old rows](../old-ids-in-runs.md) while it serves. A client with no token asked for an old withdrawal's story 200 times a second, for 12 s, while the store was slow. All three replicas then hung until they were restarted, and still said that they were ready.
Bursts of estimates did the same. So did a builder's own retries, after about eight minutes, while one object was damaged. Putting the object back did not help.

**The cause.** Each call that needed a missing row kept one of the runtime's 512 blocking threads, even after its caller had given up. The fetch needed a thread of the same pool. Some of those calls also held the machine's lock.

**The fix** has three parts.

- A call reads in an *attempt*. A row that the disk lacks is noted and looks absent, the answer is thrown away, and the call awaits the row with no thread and no lock, for 10 s at most. Only the applier, and background work that runs once at a time, still wait on their threads.
- Fetches run on a runtime of their own. Behind an applier that waits, readers of the machine can still fill the node's pool, but they can no longer keep the row from coming.
- The fetch of an object outlasts its caller. Otherwise impatient callers would begin it again and again.

| Option | Verdict |
| --- | --- |
| Only the separate runtime | It ends the deadlock. But the pool would still fill with abandoned calls, and stop uploads until the runs were there. |
| A bound on the threads that wait | A call under the machine's lock would still stop the applier. |
| Tables whose reads return an error | Every rule of the ledger reads through them, and the applier has no use for the error. |
| Keeping each fetched block on disk | A block is checked only against a checksum, and an object against the group's hash. So a call keeps the rows that it has fetched, and one that needs a third round fetches whole objects. |

The finder's load now leaves 10 to 14 threads on each replica, where it left 514. The first version signed a follower's update inside an attempt, and so panicked over an absent commit. An existing test caught that.

**Cost.** A call that lacks a row runs twice or more, and can fail with `archive_unavailable` where it used to wait. A batch of banks' writes fails together if one of them needs a row that cannot be fetched. Each replica has one more thread.

**Tests.** `a_restored_ledger_settles_no_old_id_and_waits_for_one_that_it_cannot_read` now makes 1,000 calls in vain at each replica before the object returns. `any_number_of_reads_await_old_rows_with_no_thread` has one blocking thread.
