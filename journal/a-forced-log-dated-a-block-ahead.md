# After a forced recovery of the log, a block is dated ahead

This bug is still open, and no fix has been tried. Release 0.2.0 did not have it.

**Found by** a model that tried to break the rule that no builder dates a block ahead.

**How it showed.** With 20 s blocks, a time lock opened 8.5 s and 11.5 s early after `replica recover --force`. The receipt did not come early.

**Cause.** [A recovery of the log](commit-over-lost-records.md) makes every later block end after the abandoned ones, and `name_end` exempts that end from the rule. A fix could name no end until that one's time has come.

**Test.** `recoveries_of_the_log_date_no_block_ahead` is expected to fail. Its blocks are of 2 s, so it takes several recoveries to pass the bound.
