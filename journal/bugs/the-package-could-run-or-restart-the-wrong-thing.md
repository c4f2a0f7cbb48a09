# The package's unit could run an old binary, or be restarted unasked

- **Topic:** The operator's tools and the manual

**Found by** models that read the package. Nobody ran either case.

The unit left systemd to find `kestrel`, which looks in `/usr/local/bin` first. So a binary that was once installed by hand hid every later package. And `needrestart` restarts the services whose files have changed, on every host at once if they upgrade together.

**The fix.** The unit names `/usr/bin/kestrel`, and the package has a rule that keeps `needrestart` away from it.

**Cost.** Whoever copies the unit to a system without the package must correct that path.

**Test.** `tests/ops/package` checks the path, and loads the rule in Perl. It does not run `needrestart` itself.
