# A restart hid from an rpc node what the archive had lost

- **Topic:** The archive and history

**Found by** a model that tried to break [the fix for an archive that goes back](a-catalog-named-what-the-archive-had-lost.md).

**How it showed.** The rpc nodes restarted while the archive was away, and it came back from an older copy. 32 blocks were never put back. After one node lost its disk, 65 of 419 transactions got -32002 there.

**Cause.** A node remembered only in memory where its last catalog ended. After a restart it checked the newest blocks and a merged part, all of which it had just uploaded.

**Fix.** After a start it reads where its catalog in the archive ends, and checks from there. That catalog goes back with the archive.

**Rejected (argued).** Checking the whole window after every start takes 43,000 requests by default, during which nothing is archived.

**Test.** `what_the_archive_loses_while_the_node_is_down_is_put_back_too`, which failed before.

**Cost.** One more read of the catalog after each start.
