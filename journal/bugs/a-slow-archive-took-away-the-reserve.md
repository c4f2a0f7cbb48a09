# A slow archive took away each connection's reserve

- **Topic:** The archive and history

**Found by** a model that ran again the case in which lookups of unknown hashes stall the archive.

**How it showed.** Beside two clients' lookups, on a link of 10 Mbit/s and an overloaded machine, 7 of a third client's 20 old receipts failed.

**Cause.** While the archive is slow, a read counts as up to 16, so that fewer run. A connection's reserve is 1, so nobody could claim it just when it was needed. It is not shown that this was the only cause.

**Fix.** A read from the reserve counts as one.

**Test.** `a_connection_keeps_its_reserve_while_the_archive_is_slow`.

**What it costs.** Up to eight more reads can wait for a slow archive.
