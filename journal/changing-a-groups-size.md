# Changing a group's size

- **Topic:** Replication
- **Summary:** A group changes by one voter, growth is done when every voter has heard of it, and a group of fewer than three grows only if told to.

**The problem.** A group could swap one member for another, but never grow or shrink. [The bad-disk rule](bad-disk-rule.md) tolerates f bad disks among 2f + 1 voters, and a change of size changes f, so the model came first.

## One voter at a time

The model already had a growth from three to five in one joint change. The commands take one name, so groups pass through four, which it had never searched.
It allows half of the voters, rounded down, to have a bad disk. For four that is two, which is one more than the manual promises. These are its searches, with every start on an empty disk:

| Change | States with 1 ballot and 3 entries | With 2 ballots and 2 entries | Loss |
| --- | --- | --- | --- |
| 3 to 4 | 138,618 | 1,064,419 | None |
| 4 to 5 | 847,369 | 10,280,720 | None |
| 5 to 4 | 1,038,077 | 15,536,942 | None |
| 4 to 3 | 159,362 | 1,597,356 | None |
| 3 to 2 | 10,814 | 76,337 | None |
| 2 to 3 | 6,884 | 39,316 | None |
| 3 to 4, called done at its commit | 144,109 | 743,125 | **A leader lacks a committed entry** |
| 1 to 3 | 1,848 | 2,314 | **The same** |
| 2 to 5 | 641,211 | 1,483,790 | **The same** |

CI runs the first four rows' smaller searches, and the larger ones that have under two million states.

**Growth is not done at its commit.** An old voter that has missed the change still counts by the old size. With two of the others on old disks, it makes up "every voter" of the old group, and they elect a leader that lacks an entry.
The guess was that this would bite at the step from four to five, where the promise rises. The model finds it at three to four, and finds nothing at four to five within its bounds. So `replica add` waits after every step until all voters have acknowledged it.
That also keeps two changes from overlapping, which the model does not search, for an operator who lets each command finish.

**A small group cannot grow safely.** This was found by accident, in a search of one to two that was included only for completeness. The first voter's old disk says that it is the only voter, so it elects itself.
In general, an earlier membership is dangerous once all of its voters fit within the bad disks that the group now tolerates. The mark catches such a disk unless the machine has rebooted.

| Option | Result |
| --- | --- |
| A lone voter first asks the other replicas in its topology | It would have to wait for newcomers that are listed but not running, so adding a host to the description could halt a working group. It also does nothing for two to five. |
| Refuse to grow such a group at all | A trial deployment could then never become a real one. |
| **Refuse unless told, and say to replace the first members afterwards** | A replaced name is shut out by the topology, so its old disk can reach nobody. |

## Removing

A joint change needs a majority of the new voters too, and nothing commits until it has one. Removing a live voter of three while another is dead would so halt a group that was running.
The leader first checks that a majority of those left has acknowledged an entry that it has just committed, and otherwise says whom it waits for.

The model found no loss when a removed voter goes on running after a shrink, though it does after a replacement. The command gives the same advice for both.

## What has not been shown

`resizing`, in `crates/kestrel`, takes both groups from three to five under load, kills two of the first three hosts, and shrinks them again. What this costs wallets has not been timed, since a devnet cannot change its replicas.
