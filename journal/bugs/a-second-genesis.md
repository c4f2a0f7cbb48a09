# An old `bootstrap.json` started the chain from genesis again

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries from outside.

**How it showed.** With every volume unmounted and the file that `init` had written, a chain at block 43 began again at generation 0, and took over the archive.

**Cause.** That file was the only evidence left, and `bootstrap` never looked in the archive.

**Fix.** Each replica reads the archive for `bootstrap`, which refuses a start from genesis if the archive has anything of the chain, or cannot be read. A restore's generation is raised past the archive's too,
and one past 23,000 is refused, since the ledger's numbers would wrap.

**Tests.** `an_old_record_does_not_start_an_archived_chain_again` and `the_archive_outweighs_an_old_record`.

**Cost.** A new chain cannot start while its archive is away. With no archive, an old file and no data on any node still start the chain again, since nothing is left that could tell.
