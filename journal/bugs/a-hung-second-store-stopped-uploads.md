# A hung second store stopped the uploads

- **Topic:** The archive and history

**Found by** a model that tested restores from outside.

**How it showed.** The second store's server was paused, and the first stayed healthy. The log then uploaded nothing for a minute at a time. With every disk lost at such a moment, 23 of 88 final payments were gone.

**Cause.** One loop sealed, uploaded and dropped segments. A drop waits for the second store's copy, and the log stores no piece while a sealed segment waits. The same loop waited for the other group, and an rpc node
uploaded and dropped on one thread too. Reading an upload back, and mending a piece or a head, also fell back on the second store, so its copy could make an upload count that the first store had lost.

**Fix.** Drops have a loop of their own in both groups, and a thread of their own in rpc nodes. An upload is read back from the first store alone.

**Tests.** `a_second_store_that_hangs_holds_up_no_upload`, in the cluster tests and in `kestrel-history`, and `the_second_stores_copy_does_not_make_an_upload_count`.

**Cost.** Each rpc node has one more thread.
