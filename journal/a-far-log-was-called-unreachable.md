# A log that was 500 ms away was called unreachable

**Found by** a model that swept distances and link rates on real processes. It is still open, and no fix has been tried.

**How it showed.** With every node 500 ms from every other, each read of a pending nonce got -32002, in seven runs. At 400 ms all were answered. Blocks committed throughout, and no answer was wrong.
At 10 Mbit/s as well, a node's first batch of 220 KB was in doubt on 42 resends, until one small send got through.

**Cause,** as read from the code. A read waits a fixed 3 s for the log's end. A leader that is silent for a fixed 750 ms counts as out of reach, so the call goes through a follower, which makes three round trips.
The append that only reads the log's clock carries the whole batch, and its connection is given up with it after 5 s.

**What a fix needs.** Both limits must follow the measured round trip, without making a dead peer slower to notice. The clock should be read by an empty call that may outlast the send.

**Test.** `the_pending_nonce_can_be_read_however_far_away_the_log_is` is expected to fail. It imitates the delay, and shows only the reads.
