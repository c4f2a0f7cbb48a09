# `init` holds no other party's secret

- **Topic:** Operating
- **Summary:** `init` takes only hashes and public keys, version 6 ends first keys, and nothing is served below version 5.

## The problem

On a new chain of release 0.5.0, a token from `cluster.json` moved all of a bank's cash while `kestrel status` exited with 0. That lasted until the approver replaced its token, which the operator could do too.
Two older holes had the same root: [first tokens worked below version 5](bugs/first-tokens-work-before-the-activation.md), and [keys that `init` made confirmed blocks](bugs/the-operator-had-participants-keys.md).
Each earlier fix had taken rights from a secret that the operator already held, at some later step that nobody had to take.

## The decision

- Beyond loopback, the description has only the hashes of the banks' and the approver's tokens, and the participants' public keys. Genesis says so in one flag, and nothing on such a chain is a first secret.
- An older chain reaches version 6 only with two officers who have registered each participant's key. A first key then confirms nothing.
- Below version 5 a replica opens no block, and takes only restrictions. This replaces a list of the single acts that had to wait for that version, and `reopen --keep-version`.

## What we did not do

| Option | Why not |
| --- | --- |
| Put the hashes in `genesis.json` | Every host has that file, and a token's hash salts the IDs of its bank's allocations. |
| Let some parties give hashes, and `init` make the rest | A chain would be safe for some banks only, and genesis would need a list. With the approver's own token, the others would be spent from block 0. |
| Take a hash with no `0x` | A token is 64 hex digits too. A bank that sent its token would have given it away, and been locked out. |
| Stop first keys on a trial too | A chain on loopback would halt when its approver replaced its token. A benchmark also needs every bank's token. Such a chain stays a trial, and `init` refuses to move it beyond loopback. |
| Fail `activate` while there is a first key | A chain from before version 4 needs an activation before it can appoint an approver. So the command goes as far as it safely can, and says what is left. |
| Activate version 5 by itself | It cannot be undone, and can lock banks out. Only a devnet does it. |

Release 0.5.0 had rejected the third rule, because an upgrade must stop nobody. It now stops only a chain that ran 0.5.0 without activating its version, or that skips a release.

## The cost

A new chain needs a hash from each bank before it starts, though banks can also be admitted later. A chain of 0.5.0 needs one request and one approval for each participant, even one that made its own key, since its genesis does not say so.
