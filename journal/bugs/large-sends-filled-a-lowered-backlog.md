# Large sends filled a lowered backlog

- **Topic:** Admission and load

**Found by** a model that tested amendments under load from outside.

**How it showed.** With `backlogBytes` at 64 MiB, three wallets sent large transactions with early nonces, and paid nothing. In two runs, 14 and 25 of 40 other wallets' payments were shed.

**Cause.** The share of the backlog that large transactions get was a constant of 1 GiB, from before the limit could be amended.

**Fix.** Under protocol version 5, that share is at most half of `backlogBytes`.

**Test.** `large_transactions_leave_room_in_a_small_backlog_too`.

**What it costs.** Under a limit of less than 2 GiB, large transactions are shed sooner.
