# A repeated rotation lacked its first result

- **Topic:** Replicas, disks and clocks

**Found by** models that tested repeated commands from outside.

**How it showed.** A repeat of `rotate-key prover` got `unavailable` while the provers were away. A repeat of `rotate-token` with its command ID got `unauthenticated`.

**The cause.** The API asked the provers for a new key before it looked for a first result. The command line sent the token that its first attempt had replaced.

**The fix.** The API gives a repeat the first copy's key. When the command line has a command ID and finds its token gone, it goes on with the one in `--new-token-file`. That holds for the operator's and the approver's tokens too.

**The tests.** `a_repeated_rotation_of_the_provers_key_needs_no_prover` and `a_repeated_rotation_of_ones_own_token_is_sent_with_the_new_one`.

**The cost.** One more read for each such command.
