# One bank's listings filled a replica's memory

- **Topic:** Admission and load

**Found by** a model that tested the banks' API from outside.

**How it showed.** 250 listings of archived history, of 100 bytes each, made a replica grow by over 2,000 MiB.

**Cause.** A read runs in rounds, and keeps the rows that it has fetched. It gave up its turn on the archive after each round, so every waiting read held rows that no budget counted.

**Fix.** A read keeps its turn on the archive from its first fetch to its end, so at most four hold rows.

**Tests.** `only_reads_that_have_a_turn_on_the_archive_keep_fetched_rows` in `crates/ledger/src/reader.rs`.

**Cost.** A party's short archived read can wait behind the whole of its long ones.
