# viem's watchers of blocks were silent after a restore

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** On the package's transport, `watchBlocks` and `watchBlockNumber` saw 0 of 10 payments that were made after a restore, and reported no error.

**Cause.** They use no filter. They poll the head, and ignore any number that is not past their last.

**Fix.** No transport can move their cursor back. So when the recovery number rises, a client's reads of the head fail for three polling intervals, with an error that says to start its watchers again.
Failing until the old head is passed would also stop every wait for a receipt on that client, perhaps for a day, since the transport cannot tell those polls from a watcher's.

**Test.** "viem's watchers of blocks hear of a recovery" in `tests/clients/sharing.test.ts`.

**Cost.** Other reads of the head fail in those 12 s too. A watcher with a longer interval than its client's can miss the error, and one that is not started again still skips.
