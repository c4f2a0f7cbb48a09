# A rejection outlasted its wallet's patience

- **Topic:** Wallets

This bug gave no wrong answer. Release 0.2.0 answered within 3.1 s, but [could answer wrongly](a-send-ran-after-it-was-turned-away.md).

**Found by** a model that tried to break the bound on settling the log.

**How it showed.** When the log's syncs turned slow, a send with a spent nonce was answered `in doubt` after up to 11.8 s. viem gives up after 10 s.

**Cause** (read, and reproduced in the test). The 7 s for settling the log begin only after a plain read of it, which has a limit of its own.

**Fix.** [One deadline](../one-verdict-for-a-send.md) of 8 s from the send's arrival covers every step. A very distant log therefore gives more doubts, which are true.

**Test.** `a_rejection_does_not_outlast_its_wallet_when_a_plain_read_of_the_log_is_slow_too`.
