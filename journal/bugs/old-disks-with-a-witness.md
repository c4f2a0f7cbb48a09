# Harrowgate went on from old disks although a follower could prove the loss

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries from outside.

**How it showed.** Every replica rebooted on an old disk, which looks like a power cut. An rpc node that had seen the lost blocks stopped with its alarm, and nothing else did. A revoked allocation paid again, a bank's cursor read on into other
updates, and `kestrel_getRecovery` stayed 0.

**Cause.** The alarm was local, although the follower had Harrowgate's own signature on the lost head.

**Fix.** Each follower keeps one signed update for its newest head in `signed-head`, and shows it to Harrowgate at each start. An alarm starts the process over, so the same code serves a running witness and a restarted one.
Harrowgate checks the signature, and that no announced recovery explains the loss. It then does what a forced recovery does. Taking the follower's word would have let one rpc node close the ledger.
I first meant to send the proof before raising the alarm, but the node would have served undone blocks for as long as that took.

**Tests.** `losing_history::followers_stop_when_harrowgate_loses_blocks_until_a_restore`, and `version_3::a_signed_head_that_old_disks_lack_closes_the_ledger_once`.

**Cost.** One small unsynced file for each block on each follower.

**Left.** The lost blocks stay lost unless the right disks come back, and Harrowgate serves from its old state until a witness reaches it. A loss that includes no block leaves no proof. No rule in the replicas can do better, since they cannot tell.
