# A bank's feed of old blocks gained payments

- **Topic:** Banks

**Found by** a model that tested the private chain on real processes.

**How it showed.** A bank's wallet paid a stranger, who later registered with the same bank. The bank's feed of incoming payments then had that payment, in a block that it had already read.

**Cause.** The index filed a transfer under the bank of either party at the time, but did not say whose. The direction was judged by today's registrations alone.

**Fix.** A bank's row says which parties were its own at the time, and a party counts only if it was then and is now.

**Test.** `a_wallet_that_registers_adds_nothing_to_a_banks_feed_of_earlier_blocks`, which failed without the fix.

**Cost.** Two bytes for each such row. Rows of earlier builds lack them, and are judged as before.
