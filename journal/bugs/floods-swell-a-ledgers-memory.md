# One bank's floods swelled a ledger's memory

- **Topic:** Admission and load

**Found by** a model that tested the banks' API from outside.

**How it showed.** Forty batches at a time of archived statements, under five tokens of one bank, took a replica from 363 to 1,907 MiB in 45 s. The manual gives a ledger 2 GiB. Other banks' calls all succeeded.

**The cause.** The pages in use were within the budget for replies. The rest was freed memory, which the allocator [keeps for 30 s](../fresh-memory.md), however much there is. Statements from the disk did the same.

**A false lead.** The same report had 256 unread subscriptions adding over 1 GiB. A profile of page faults pointed to the fault injector, which buffers up to 8 MiB for each connection. Without `--faults` they added 319 to 342 MiB in three runs, where one client's share of replies is 256.

**Attempts.** Having a ledger always give freed memory back promptly cut the peak from 1,664 to 909 MiB, but every payment would have paid for that. Keeping it for only 1 s still left a peak of 1,070 MiB.

**The fix.** A replica counts the bytes of its results of 64 KiB or more, and gives freed memory back after every 32 MiB of them. So what they leave behind follows their size and not the machine's speed, and a replica that makes none does as before.

| 20 s of that flood, on debug builds and a busy machine | Peak | CPU for each GiB served |
| --- | --- | --- |
| Before, two runs | 1,295 and 1,487 MiB | 30 and 32 s |
| After, three runs | 888 to 982 MiB | 35 to 38 s |

Each token is a client, so five can fill all 512 MiB of `replies_mib`, which the peaks include.

**The test.** The part `flood` of `tests/statements/run`. Without the fix the replica keeps about 390 MiB after the flood, and with it that falls to between 33 and 50.

**The cost.** Large reads take about a sixth more CPU. While they go on, the replica's other work also loses its freed memory. That was not measured at a high rate of payments.
