# Verdicts after a recovery of the log

- **Topic:** Execution and state
- **Summary:** A saved or taken verdict counts only until the log is next forced.

A forced recovery may lose records that no committed block covers. A verifier that read them stops with an alarm. But a review found two holders of verdicts
that never read the records: a standby, and a verifier that starts from a provisional checkpoint. Both would have confirmed a block over lost records for any builder
that had its proof, and nobody could have derived that block again.

| Option | Why not |
| --- | --- |
| Drop taken verdicts when the log's `forced_s` changes | A twin that has not noticed yet sends them again within 0.25 s, and a process that starts after the recovery sees no change. |
| Check each verdict's last record against the log | It costs a linearizable read for each block, on standbys that are meant to cost nothing. |
| Start every verifier over after a recovery | That would hide the alarm that tells the operator of the loss. |

So each verdict carries the `forced_s` of the last answer in which the signer's watchdog found all its records, and a taken verdict counts only while the log
gives the same number. A restore raises that number too. After a recovery that lost nothing, the twin's verdicts get the new number and count again.
A provisional start whose verdicts do not count goes back to its last committed checkpoint, as it does after a change of key.

The check is periodic, like the watchdog's. A running verifier that has not yet had an answer from the recovered log still hands out its verdicts.
