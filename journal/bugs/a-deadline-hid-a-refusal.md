# A call's deadline hid why it had been refused

- **Topic:** Links and followers

**Found by** a model that repeated a cluster test on a busy machine.

**How it showed.** In one run of five, `reopen` said that the ledger did not answer in time, and not that the archive had a gap.

**The cause.** A call to a group reports its last attempt's error, and the call's deadline can cut that attempt short.

**The fix.** Such an attempt no longer replaces the reason that the one before it was given. The call is still in doubt.

**The test** that showed it is `past_a_lost_piece_no_token_is_installed_again_and_no_restriction_is_lifted`. No test forces that timing.

**The cost** is none that we know of.
