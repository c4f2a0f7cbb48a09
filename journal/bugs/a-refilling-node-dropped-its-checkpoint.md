# A node that was refilling its history dropped its checkpoint

- **Topic:** Wallets

**Found by** a model that read changed tests. One had been given a forced checkpoint, after it failed in 31 of 48 loaded runs.

**How it showed.** An rpc node lost its history, began to fill it from the oldest block, and was restarted before a new block came. It then could not start while the start of the log was out of reach.

**Cause.** A node drops checkpoints that are past its history's last block, and executes those blocks again. It took a history that was half filled for one that was a little behind.

**Fix.** A node that starts past its history notes that block, and may start from there again.

**Tests.** `a_node_that_is_stopped_while_it_fills_its_history_keeps_its_checkpoint`. `a_wiped_node_puts_back_the_index_and_blocks_that_its_archive_has_lost_since` no longer forces a checkpoint.

**Cost.** One small file.
