# A final call at the end of a restored log expired

- **Topic:** Restores and recoveries

**Found by** a model that tested the fence and the grant, with a plain backup and restore.

**How it showed.** A heavy call was deferred to the next cut, and the backup ended before that cut. `reopen` named its block as one that runs again, and the call then expired for good, with its sender's next payment. So did a payment that had come before its lower nonce.

**Cause.** Execution spared the present step, and not the transaction. The call's turn came at a new record, which is not spared. The rpc nodes already went by the transaction's own record.

**Fix.** Under `Fork::Grants` a transaction is spared by its own position and time. That takes three more rules.

- **It may wait.** Its lower nonce cannot be sent again during a review, which lasts longer than a transaction may be queued. So it waits until `carry_ms` after the reopening, and then expires.
- **Whatever the last granted block had left waiting is refused.** Its record used to name only those with their sender's next nonce, since no other could run in a spared step.
- **The grant ends in two steps.** Blocks stop naming it once their first record is late enough. The heartbeat stops only when such a block has committed, or a block in flight could pay what an rpc node had called `expired`.

We first ended the grant when the head had passed its last position. A backup's log may be millions of records shorter than that, and the payment would have had no outcome meanwhile.

**Cost.** Each block's record names every queued transaction, on every chain, which is 32 bytes each and at most 4 MiB. No payment waits for that part.

**Tests.** The simulation's `scenarios::backups`, which restore the log too.
