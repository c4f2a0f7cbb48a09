# A node that had to start over exited if its program had been installed again

- **Topic:** Links and followers

**Found by** a model that tested legs and standbys from outside.

**How it showed.** After the same binary was copied over the running one, a verifier that went back to standing by exited with "cannot start over: No such file or directory".

**Cause.** It ran the path of its program again, which Linux then gives as "PATH (deleted)".

**Fix.** It runs `/proc/self/exe`, which also keeps it on the release that was running.

**Test.** `a_lone_verifier_restarts_from_a_block_in_flight_and_goes_back_if_that_is_lost` now starts the verifier from a file that is then removed.

**Cost.** None.
