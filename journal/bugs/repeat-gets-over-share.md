# A repeat of an acknowledged command got over_share

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it showed.** A bank at its share revoked one allocation, made another at the leader, and repeated that at a follower. In 58 of 120 rounds it was told `over_share`, and that nothing had changed.

**Cause.** The follower judged both whether the write was a repeat and whether the bank was over its share from a state that lagged.

**Fix.** Before it refuses, a replica catches up with every acknowledged write and judges again.

**Tests.** `a_replica_that_lags_does_not_say_that_a_bank_is_over_its_share` in `crates/ledger/tests/ledger`.

**Cost.** Each `over_share` takes a round trip to the leader.
