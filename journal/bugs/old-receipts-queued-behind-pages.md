# Old receipts queued behind others' pages of the index

- **Topic:** The operator's tools and the manual

**Found by** a model that ran the flood of unknown hashes again, after two earlier fixes.

**How it showed.** With 10 Mbit/s to the archive, 4 of another client's 20 old receipts timed out, and the median took 4.5 s.

**Cause.** Turns were shared fairly, but one turn reads a page of every part at once. A receipt makes several reads in a row, and each queued behind up to 150 others.

**Fix.** While clients wait for turns, those that have their share read through a line of their own, which narrows when reads are slow.

**Tests.** `a_read_overtakes_a_crowd_of_reads_that_give_way`, which also shows that it does not without that line.

**Cost.** Heavy clients make at most 96 calls at once, where they made 128.

**A second step.** With that alone, 1 of the 20 still timed out, probably behind the flood's first burst, which leaves before any client waits. So a client with four turns uses that line too.
None then failed in two runs on a less busy machine, and the median was about 1.4 s. The test is `a_client_with_many_turns_gives_way_before_anybody_waits`.
