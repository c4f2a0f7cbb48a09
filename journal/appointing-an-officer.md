# Appointing an officer, and who may do what

- **Topic:** Operating
- **Summary:** The deployment's authority appoints an officer. Takeovers need both officers, and every privileged act is a row.

**The problem.** [The second officer](a-second-officer.md) came only from genesis. An upgraded chain could never pay cash in, and a lost token stopped cash for good. The operator could also still take any bank's token over, and so move its cash alone.

The options were compared by argument, and only those in bold were built.

## Who appoints

| Option | Result |
| --- | --- |
| The operator, the first time | A stolen token on an upgraded chain appoints its own approver, and makes money. |
| The operator, after a week in which the approver can object | The promise would rest on a clock, and an upgraded chain has nobody to object. |
| Two banks as witnesses | The operator admits two banks of its own. |
| Several approvers, of whom any two agree | It survives one lost token, but gives an upgraded chain no first one. |
| **Either officer, with a signature under the deployment's certificate authority** | Every chain has one, no node holds its key, and its holder could already add a replica. So no key gains a power. |

The command issues a certificate with a reserved name, signs once and forgets the key. That reuses the check of the log's signed batches. The replica that takes the call checks the signature, since replicas are trusted not to lie, and so the machine never parses a certificate.

A devnet's `singleOfficer` first meant that the operator always acts alone. The independent check could then never have tried an approval. It now means "until an approver is appointed".

## Takeovers

The operator's rotation of a bank's token is now a request. The leaked token works meanwhile, but a freeze stops it at once and takes one officer. A chain with no approver keeps the old behaviour, so 0.3.0's procedures still work there.

## Read-only tokens

They are in a map of their own, which the machine's check of a write never reads. So a mistake in the API can give a wrong error, but cannot let one write. The API has to refuse them too, because it answers a repeated command without the machine, and `activate` never reaches it.

Each token has its own share of a replica, so a party may have four. A rotation ends them all: that breaks a dashboard at each routine rotation, but otherwise a thief's token would outlive the remedy.

## The record of acts

The operator's updates had most acts, but not their authors or refusals. They also lie among 43,200 commits a day, which then go to the archive. Adding an author would have changed frozen records. So each act is a row of its own, with the command and its result as they were stored.
