# With a history's snapshot lost, a token that it ended can be installed again (open)

**Found by** a model that tried to break [the replay](the-carry-over-guessed-results.md). It was seen once, and not repeated.

**How it showed.** One history installed a token after the backup, and a second removed it. The second's snapshot was deleted, and the backup restored and reopened with `--without-archive`. The token did not work, but a request to install it was accepted.

**Likely cause.** With no snapshot, the worst case is worked out from the restored state's tokens and those of genesis, and not from other lost histories'.

It has no fix and no test yet. Parties should use only new tokens after such a review.
