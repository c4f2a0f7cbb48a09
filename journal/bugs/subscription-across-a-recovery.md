# A subscription gave wrong numbers after a forced recovery

- **Topic:** Banks

**Found by** a model that tested recoveries from outside.

**How it showed.** A subscription that outlived the recovery pushed updates 3 to 5, which `getUpdates` numbered 704001 to 704003. Resuming from 5 then told the client to discard real updates.

**Cause.** It kept the numbering that it had read when it opened.

**Fix.** It remembers the last number that it sent, and reads the numbering together with each batch.

**Test.** `sockets::a_subscription_that_outlives_a_forced_recovery_has_the_new_numbers`.

**Cost.** None was measured.
