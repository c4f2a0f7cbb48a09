# A rejection can outlast its wallet's patience

This bug is still open, and no fix has been tried. It gives no wrong answer. Release 0.2.0 answered within 3.1 s, but [could answer wrongly](a-send-ran-after-it-was-turned-away.md).

**Found by** a model that tried to break the bound on settling the log.

**How it showed.** When the log's syncs turned slow, a send with a spent nonce was answered `in doubt` after up to 11.8 s. viem gives up after 10 s.

**Cause** (read, and reproduced in the test). The 7 s for settling the log begin only after a plain read of it, which has a limit of its own. One deadline from the send's arrival would bound both, but must allow for a distant log.

**Test.** `a_rejection_does_not_outlast_its_wallet_when_a_plain_read_of_the_log_is_slow_too` is expected to fail.
