# The manual's systemd unit required the archive

- **Topic:** The operator's tools and the manual

**Found by** a model that compared the manual with systemd's own. It was read, and not shown on a machine.

**How it would show.** The manual said to name the archive's folder in `RequiresMountsFor=`. If the file server was away at a boot, no log, ledger or rpc node would start, and `Restart=` would not try again.
The unit also gave a node no keys for a bucket, and did not by itself wait for the clock.

**Fix.** The unit requires only the data folder, and reads an environment file. The manual says how to mount the archive, and which service waits for the clock.

**Test.** None runs the unit, since the tests have no systemd. `an_old_record_gives_no_generation_twice_even_while_the_archive_is_away` starts replicas while the archive's folder is missing.
