# `bank transfer` reported a refusal, and the transfer was made later

- **Topic:** Banks

**Found by** a model that tested banks' commands from outside.

**How it showed.** One replica was silent behind a proxy, so the command asked the next, which said `unknown_bank`. The command reported that as a plain refusal. The bank was then admitted, the first copy arrived, and the payer's new command paid again.

**Cause.** The client had a list of two codes that speak for only one attempt, and took every other refusal as final. But several more leave no result under the command's ID.

**Fix.** The rule is turned round. Harrowgate marks a refusal that it has recorded with `"recorded": true`. While a copy may be out, the client takes only such a refusal as final, and otherwise waits for that copy or reports a doubt, with the ID to repeat. A longer list in the client was rejected, since each new reason would have been unsafe until somebody added it.

**Cost.** With a silent replica, a mistyped bank's name takes up to 30 s to report, and is reported as a doubt. Release 0.4.0 marks nothing, so against it that holds for every refusal.

**Test.** `while_a_copy_of_a_command_is_out_only_a_recorded_refusal_is_final`, and `only_a_refusal_that_is_on_record_says_so` for the mark.
