# The documented systemd unit gave up, and could not read its keys

- **Topic:** The operator's tools and the manual

**Found by** a model that read the code.

**How it showed.** It was not run. By systemd's defaults, the unit stopped restarting after five quick failures, and waited for neither the network nor the volume. The keys were readable only by whoever copied them.

**Cause.** The unit and the copying command left these out.

**Fix.** The unit has no start limit, and waits for the network and the mounts. The files are copied as its user.

**Test.** None: this is a change to the manual, and it was not run under systemd.

**Cost.** None.
