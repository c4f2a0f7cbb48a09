# The payout program vouched for books that were wrong

- **Topic:** Wallets

**Found by** models that tested wallets from outside.

**How it showed.** At a node that had lost Harrowgate, `reconcile` printed "reconciled" with 9,000 coins gone from the wallet. It did the same with three of six payments still waiting.
After a forced recovery had undone three payments, the worker ran on and the file said `paid`.

**Cause.** The program never read the stale mark, took only `sent` for unfinished, and watched the generation but not `kestrel_getRecovery`.

**Fix.** Every batch ends with `kestrel_checkHead`. `init` and `reconcile` take no stale reply, and nothing takes a reply from a node with a lower recovery number than one already seen.
The file keeps the number at which the chain last had all its final transactions. When the number rises, a worker looks each of them up again. It stops with a list if one is missing,
refused or has another outcome, and otherwise notes the number and goes on. `reconcile` always makes that check. The number is in a new table, so a file of 0.2.0 opens as it is, and counts as having seen no recovery.

**Rejected.** Stopping at every recovery would leave a file that lost nothing unusable for good.

**Tests.** Those on stale nodes, waiting payments and recoveries in `tests/payout/test_bad_replies.py`.

**Cost.** One more call in each batch. After a recovery, a worker reads a receipt for every nonce in the file before it pays again.
