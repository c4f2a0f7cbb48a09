# A slow subscriber was closed as if it read nothing

- **Topic:** Admission and load

**Found by** a model that tested the banks' API from outside.

**How it showed.** A bank subscribed to 60,000 updates and read 64 KB a second. Its socket was closed as `unread` after 10 s.

**Cause.** Progress is counted when a write returns. Linux grows a socket's send buffer to 4 MB, and wakes the writer only when a third of it is free.

**Fix.** Public sockets keep at most 32 KiB that the kernel has not sent (`TCP_NOTSENT_LOWAT`), so writes return as the client reads.

**Tests.** `a_subscriber_that_reads_slowly_is_not_taken_for_one_that_has_stopped` in `crates/admission/tests/port`.

**Cost.** A large reply takes more writes, which was not timed.
