# A copied catalog named a part that the archive never got

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** It copied a running node's catalog to a new node, as the manual says to. If the copy was made just before a merge, the new node
answered -32002 for every unknown hash and for eight blocks, for good.

**Cause.** A start took any part below the catalog's `archived_below` to be in the archive. That mark covers blocks only. Parts are uploaded after it moves,
and one that is merged at once is never uploaded.

**Fix.** The catalog lists the parts that were made on the node's disk and that the archive may lack. A start that does not find one of them on its disk
leaves it out, with the later parts that are not on its disk either, and the node fetches those blocks. The list replaces the one that the uploader kept in memory.
It follows the fields of format 2, and is not a second file, since operators copy only the catalog.

**Tests.** `a_copied_catalog_gives_no_part_that_the_archive_lacks` and `a_catalog_that_ends_where_an_earlier_release_ended_it_opens_whole`, in `crates/history`.

**Cost.** One more write of the catalog for each part. A catalog that 0.2.0 wrote has no list, so copy one only from an upgraded node.
