# A restore during a replacement made four voters

- **Topic:** Restores and recoveries

**Found by** a model that followed the operator's manual from outside.

**How it showed.** Between `replica replace` and the old node's removal, a restore by the manual made both the old and the new replica voters, and `init` then refused to remove the old one. Nothing was lost, and the group tolerates one failure as before.

**Cause.** A restored group takes its voters from the topology, which is how it gets new hosts. Only the steps for a forced recovery said so.

**Fix.** The restore's steps now say to take such a node out first. The code is unchanged, so there is no test.

**Rejected.** Taking the voters from the backup would fail a restore onto other hosts. Refusing an even number would refuse deployments that `init` allows.
