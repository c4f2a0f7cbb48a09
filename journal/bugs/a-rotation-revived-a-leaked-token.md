# A rotation revived a leaked token

- **Topic:** Banks

**Found by** a model that followed the operator's manual from outside.

**How it showed.** A bank's token was rotated to the manual's file name, leaked, and was rotated to another. When the manual's line was run again, the command took the old file, exited with 0, and the leaked token worked again.

**Cause.** The command reuses a file so that it can be repeated after a failure, and Harrowgate refused only tokens that were in use.

**Fix.** Harrowgate keeps the hash of each token that a rotation takes away, and refuses it with `token_in_use`.

**Rejected.** Deriving the command's ID from the token needs no new state, but it covers only this client, and a repeat would report a rotation that did not happen.

**Test.** `a_token_that_was_rotated_away_never_comes_back`.

**Cost.** About 40 bytes for each rotation, for good. Tokens that 0.2.0 rotated away are not known, and a restore forgets those that it undoes.
