# An empty replica on a slow disk said that it was waiting for a peer

**Found by** a model that tested slow disks from outside.

**How it showed.** With syncs of 1 s, an empty log replica took 158 s to join, and a ledger over 240 s. All that time it said that it waited for a peer or for `kestrel bootstrap`.

**Cause.** It records the group's identity together with empty tables, which take 160 to 400 syncs in a row to make.

**Fix.** Once a peer has answered, its log and `waitingFor` say that it is making its tables. The time is unchanged, and the manual states it. The wording has no test.
