# With a slow disk, `openTransactions` counted final transactions

- **Topic:** Wallets

**Found by** a model that checked a recorded load.

**How it showed.** The count stayed above 0 after every outcome was final.

**Cause.** It counted the table of open transactions, which keeps each until its block is on the disk.

**Fix.** It counts those past the head's end in the log, and those that the head leaves queued. Each chunk of the table keeps its own count for that. The metric still counts the whole table, which is what takes the memory.

**Test.** `a_final_transaction_does_not_count_as_open_while_its_block_waits_for_the_disk`.
