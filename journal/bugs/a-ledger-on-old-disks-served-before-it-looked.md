# A ledger on old disks served before it looked at the archive

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, in 4 of 6 runs.

**How it showed.** Every host rebooted onto an image in which a payment was in flight. That payment had since become final. It was shown as `expired` for 0.2 s, and the review then listed it as refused for good.

**Cause.** The ledger took commands as soon as it had its lease, and its leader compared the log with the archive at the same time. A tick won that race, and moved the time past the payment's limit. A bank's transfer could win it too.

**Fix.** A replica that has just started takes no command as the leader until it has compared its log with each store. If it first sees another leader take a command, it skips that, so a change of leader is no slower.
At first any rise of the ledger's time counted as that. A model that read the change saw that a follower's replay of its own old entries raises it too, so the command must now be from after the replica began to follow.

**Cost.** A group that starts from a full stop takes its first command a few calls to the archive later, and up to 10 s later if a store hangs. With the archive away, a loss is still noticed only later.

**Test.** `a_ledger_on_old_disks_takes_no_command_before_it_has_looked_at_the_archive`.
