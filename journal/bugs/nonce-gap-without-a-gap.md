# `nonce_gap` with no gap

- **Topic:** Rules of the chain

**Found by** a model that tested recoveries from outside.

**How it showed.** A payment arrived just before the 90 heavy calls that preceded it. After 30 s it was told that an earlier nonce had not arrived, although all had.

**Cause.** A queued transaction that expired got `deferred_too_long` only at its sender's next nonce, and `nonce_gap` anywhere else.

**Fix.** Under protocol version 3, the reason is `nonce_gap` only if a nonce is missing. The same holds for one that a full queue pushes out.

**Test.** `version_3::only_a_missing_nonce_is_called_a_gap`.

The simulation then failed on two seeds, since its check knew only of heavy predecessors that had already run. It now also counts those that are still queued or were refused in that block.

**Cost.** A reason is part of a block, so it needed [the new version](blocked-behind-a-deferred-retry.md).
