# `listDays` took a cursor that a restore had undone

- **Topic:** Restores and recoveries

**Found by** a model that read the other listings after the same bug in the record of acts.

**How it showed.** By reading: a client could join pages from both sides of a restore, and miss a day that was closed afterwards.

**The cause.** The cursor was a bare date.

**The fix.** It also has the number of that day's close, which is checked by the code that checks a statement's cursor. A bare date is still taken. The longer form begins with protocol version 5, since a replica of release 0.4.0 would refuse it.

**The tests.** `a_cursor_of_days_that_a_restore_undid_is_refused`.

**The cost.** A client that read the cursor as a date must use the last row's `day`.
