# One bank's floods swell a ledger's memory (open)

**Found by** a model that tested the banks' API from outside.

**How it shows.** Forty batches at a time of archived statements, under five tokens of one bank, took a replica from 363 to 1,907 MiB in 45 s. The manual gives a ledger 2 GiB. Other banks' calls all succeeded.

**The cause.** Most of it is freed memory, which the allocator [keeps for 30 s](fresh-memory.md). With `MIMALLOC_PURGE_DELAY=0`, the peak was 800 MiB after both 8 s and 45 s.

**A false lead.** The same report had 256 unread subscriptions adding over 1 GiB. A profile of page faults pointed to the fault injector, which buffers up to 8 MiB for each connection. Without `--faults` they added 319 to 342 MiB in three runs, where one client's share of replies is 256.

**The attempt.** We had a ledger give freed memory back promptly at any size, as a small verifier does. In one run each of a debug build, the peak fell from 1,664 to 909 MiB. It is not kept yet: it has no test, and its cost with huge pages at a high rate was not measured.

**No test** shows this, since the peak depends on how fast the machine serves the flood.
