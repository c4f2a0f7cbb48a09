# Old receipts queued behind others' pages of the index

**Found by** a model that ran the flood of unknown hashes again, after two earlier fixes.

**How it showed.** With 10 Mbit/s to the archive, 4 of another client's 20 old receipts timed out, and the median took 4.5 s.

**Cause.** Turns were shared fairly, but one turn reads a page of every part at once. A receipt makes several reads in a row, and each queued behind up to 150 others.

**Fix.** While clients wait for turns, those that have their share read through a line of their own, which narrows when reads are slow.

**Tests.** `a_read_overtakes_a_crowd_of_reads_that_give_way`, which also shows that it does not without that line.

**Cost.** Heavy clients make at most 96 calls at once, where they made 128.

**Still open.** In one run with the fix, on a busy machine, the median was 2 s and 1 of the 20 still timed out. We suspect the flood's first burst, which leaves before any client waits, and did not test that.
