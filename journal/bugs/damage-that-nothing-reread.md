# Damage in a copy's files or in the Raft log was found late

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the code, and shown by one that tested from outside.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bit that flipped in `incoming/` between two attempts was taken into the copy, and the scrub then stopped the replica. | A file was trusted by its name. | Each attempt checks the files that it finds there. | `kestrel_disk`'s `a_file_that_was_damaged_after_it_arrived_is_fetched_again` |
| A bit that flipped in the ledger's Raft log passed the scrub, and stopped the next start. | The scrub read only the tables' files. | It reads the Raft log too. | `store::log::tests::the_scrub_finds_a_bit_that_flips_in_any_file_while_the_log_is_open` |
| A bit that flipped in the tables' journal passed the scrub too. | fjall has no call that reads a journal. | The scrub parses its batches itself. | `kestrel_disk`'s `a_flipped_bit_in_the_journal_of_an_open_store_can_be_found`, which was expected to fail. It now asks the new check, and flips every bit in turn. |

A journal is being written while it is read. So the check reads as far as its batches are whole, pauses the writer, reads on, and requires only zeros after that. Hashing the journal as it is written would need no
knowledge of its format, but would read every byte back. A batch's number has no checksum, so the check requires that the numbers rise; a flip that keeps their order passes.

**Cost.** A resumed copy reads what it has already fetched, and each scrub reads the Raft log and the journals. A checkpoint can wait while the end of a journal is read. `journals_that_are_being_written_and_replaced_show_no_damage`
fails if fjall changes its format.

**A test was wrong.** `disks::a_flipped_bit_in_a_file_that_segments_point_into_is_found` failed once under load, because the replica gave a right answer. The test flipped the middle of a linked file, which also holds entries' headers and
commands that were sent twice. No read touches those, and only the scrub finds them. Flipping a header on purpose gave the same failure; which bytes the failed run hit is not known. The test now flips a byte that a segment points to.
