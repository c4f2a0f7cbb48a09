# A client that hung up stopped everybody's sends

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

**How it showed.** One client with no coin sent batches of 2,000 badly signed transactions, and dropped each connection 5 ms later. After 20 s of that, another client's payments took up to 146 s.

**Cause.** The permits for a send and for its check belonged to the request, and were freed when it was cancelled. Its sends stayed in the checker's queue, which ran them in order of arrival although nobody waited.

**Fix.** A queued item owns its permit until it has been run, and every batcher leaves out items whose caller has gone. Sends that are being turned away had a plain queue, and now take turns in a budget too.
The lock on the head block's JSON moves to the thread that renders it, for the same reason. In the same case the slowest payment then took 147 ms.

**Left as it is.** A client that hangs up does not wait for the slowed answer that many rejections earn. It gets its fair share of the checking threads, and no more.

**Tests.** `a_request_whose_caller_has_gone_is_not_run` and `a_caller_that_goes_does_not_free_the_permit_of_a_request_that_runs` in `crates/net/src/batcher.rs`.

**Cost.** One allocation for each group of sends, which was not timed.
