# An rpc node's catalog named what the archive had lost

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** The archive was put back from a copy that was 20 s old. Both rpc nodes still answered everything from their disks. After a restore, or the loss of one node's disk, about a fifth of the statuses got -32002 for a missing part of the index, and `status` named nothing.

**Causes.** A node looked at an uploaded object again only just before dropping it, a window later. Meanwhile it went on writing catalogs that named the lost objects, and took such a catalog back when it had lost its disk.
The scrub of that node had begun its first pass while the history was still empty, so its next was a window away.

**Fix.** Before a node writes a catalog, it asks whether the archive has the blocks since shortly before the last catalog's end, and the last object of each part on its disk. If one is missing, it uploads all that its disk has and the archive lacks.
An archive that goes back takes the catalog back with it, so no catalog names a hole for longer than it takes to write the next. The scrub begins no pass while the history is empty.

Leaving a missing part out of a catalog that is taken back was considered and not tried. One lost object of an old part would make the node check every later block again, for days, and overwrite the catalog that putting the object back would have made whole.

**Tests.** In `kestrel-history`, `what_the_archive_loses_within_the_window_is_put_back_before_a_catalog_names_it` and `a_node_that_takes_back_its_catalog_scrubs_it_without_waiting_for_a_window`.
On a devnet whose archived history went back 12 s, and whose first rpc node was then wiped, 11 of 27 statuses failed before the fix, and none after it. That was one run of each. A restore was not tried.

**Cost.** Every 8 blocks, a node asks the archive for the sizes of about 24 blocks and of one object for each part on its disk.

A single lost block from earlier in the window is still put back only when a node drops it. A hole that no disk can fill is named by `status` once the scrub reaches it, and fires `HistoryDamaged`. That did not change the exit code of `status` until [later](status-passed-with-a-hole-in-the-history.md).
