# Damage in a copy's files or in the Raft log was found late

**Found by** a model that read the code, and shown by one that tested from outside.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bit that flipped in `incoming/` between two attempts was taken into the copy, and the scrub then stopped the replica. | A file was trusted by its name. | Each attempt checks the files that it finds there. | `kestrel_disk`'s `a_file_that_was_damaged_after_it_arrived_is_fetched_again` |
| A bit that flipped in the ledger's Raft log passed the scrub, and stopped the next start. | The scrub read only the tables' files. | It reads the Raft log too. | `store::log::tests::the_scrub_finds_a_bit_that_flips_in_any_file_while_the_log_is_open` |

**Cost.** A resumed copy reads what it has already fetched, and each scrub reads the Raft log.

**Left.** The tables' journals are still checked only at a start, since fjall has no call that reads them.
