# Two tests of forced recovery could fail with nothing wrong

- **Topic:** Restores and recoveries

**Found by** a run of CI, and by a model that read the second test. Both faults were in the tests.

**`disks_that_turn_up_after_a_forced_recovery_keep_what_it_gave_up`.** A disk that came back had a folder where a table's file should be, and its replica panicked. A simulated power cut is carried out at a node's next start, from a record of its syncs.
The test moved the disk aside first, so the next process ran on another folder and began, 5 s later, to sweep the first one's files out of the record. It was killed half way through that, and the returning disk was rebuilt from what was left.
The record is now emptied in one step when a process starts on a folder that it does not know, which `durable::tests::a_folder_that_returns_after_another_was_used_is_not_rebuilt_from_part_of_its_record` shows. The test now cuts the power before it moves the disk,
so that disk always loses its unsynced writes. Before, it did only in a quick run.

**`members_that_were_further_on_take_the_survivors_history`** started three replicas together and wrote at once. If the forced one's process ran seconds late, the other two took the write and the order rightly lapsed. They cannot tell a late process from a dead one.
The two are now cut from each other until they have heard from it. In return it is kept from opening its tables for 3 s more while writes are sent, so only its hold can keep them from going on. Before, the test needed the hold only on a starved machine.
