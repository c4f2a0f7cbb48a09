# `reopen` gave revived tokens back in silence

- **Topic:** Wallets

**Found by** a model that tested the fixes of the officers' rules from outside, and the model that wrote them.

**How it showed.** After a restore of a backup from before protocol version 5, the operator alone spent a bank's cash with its first token. On a chain with no archive, a leaked token that had been replaced read every bank's balance during the review, and worked in full after `reopen`.

**The cause.** The search of the lost history ran only under version 5 and with an archive. Where it did not run, or found nothing to search, that counted as finding no replaced token.

**The fix.** A search that has no record does not end. Until it has ended, an officer's old token reads the banks' business only with the operator's certificate, and `reopen` refuses. It also refuses before version 5. Each refusal has a flag that accepts the risk.

With no record, the restored state is the same whether or not a token was replaced, so only its holder can say. Ending every token at `reopen` was considered. It would lock all banks out until both officers had installed a token for each, and the operator can already do that, or freeze, bank by bank.
Having `reopen` activate version 5 by itself was considered too, but that would end a rolling upgrade's way back without asking.

**The tests.** `reopen_refuses_a_backup_from_before_version_5_until_that_is_active`, `reopen_refuses_while_nothing_shows_which_tokens_were_replaced` and `an_officers_token_that_no_record_has_cleared_reads_no_banks_business`.

**The cost.** Scripts that reopen such chains need a flag. A rotation that came after the archive's last upload is still known only to its party, which is why the review asks the banks.
