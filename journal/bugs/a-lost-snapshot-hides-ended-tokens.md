# With a history's snapshot lost, a token that it ended can be installed again

- **Topic:** Restores and recoveries

**Found by** a model that tried to break [the replay](the-carry-over-guessed-results.md). It was seen once, and not repeated.

**How it showed.** One history installed a token after the backup, and a second removed it. The second's snapshot was deleted, and the backup restored and reopened with `--without-archive`. The token did not work, but a request to install it was accepted.

**The cause.** With no snapshot, the worst case is worked out from the restored state's tokens and those of genesis, and not from other lost histories'.

**The fix.** It now takes the tokens of every lost history. `a_token_that_a_history_with_no_snapshot_ended_cannot_be_installed_again` fails without that.
