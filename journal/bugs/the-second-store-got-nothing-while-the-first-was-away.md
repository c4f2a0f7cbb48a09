# The second store got nothing while the first was away

- **Topic:** Restores and recoveries

**Found by** a model that tested restores with two stores.

**How it showed.** The second store renews the lease, so the chain went on without the first for as long as that was away. If every disk was then lost, a restore lost that whole period, although a store had been there throughout.

**Cause.** The second store only got copies of the first one's pieces.

**Fix.** While the first store is two rounds behind, each leader stores its newest data in the second directly. Harrowgate's pieces go on from the last that either store is known to have. The log also sends the segments that it has sealed meanwhile, since one fills in 3 s at 30,000 payments a second.
A restore needed no change: it lists both stores, takes pieces that overlap, and finds segments by the pieces that follow them.

| Option | Verdict (argued) |
| --- | --- |
| One uploader for each store, at all times | The two would cut their pieces at different places. A damaged piece could then not be mended from the other store under its own name, as it is now. |
| Send each piece to both at once | A store that hangs would hold up the other, or each would need a queue. |
| **Copy as before, and stand in while the first is behind** | **Kept.** It costs nothing while both stores work. |

**Cost.** A first store that is merely slow doubles the uploads to the second. A restore still needs the first store, for its epochs and manifests, and replays all the entries since the last snapshot that reached it.

**A bug in the fix.** A model that tested it rebooted every host on a disk from within such an outage. The leader looked for lost entries only in the first store, so the chain went on with no review, and the stores then held two histories under one name.
Each leader now compares the second store's last piece with its Raft log before it sends anything there, and closes for review if the group has lost that piece's entries.

**What is left.** The same model showed that a ledger which is forced while the first store is away sends the second nothing, since its new history has no snapshot there, and `kestrel status` names only the first store. [It now stores a snapshot too](a-forced-ledger-sent-the-second-store-nothing.md).

**Tests.** `a_restore_has_what_came_while_only_the_second_store_was_there` and `the_second_store_alone_shows_a_ledger_that_it_is_on_old_disks`.
