# A restore reads manifests, and not a listing

- **Topic:** Operating
- **Summary:** A restore reads the newest head of a tree of pages, and lists only what came after it.

## The problem

Release 0.3.0 found the log by listing every segment and linking the names, each of which holds the hash before it and its own. It then read every segment.
Models that tested the archive from outside showed four faults, all of which come from inferring what nobody had recorded:

- A listing cannot show what is absent. With the second of ten segments deleted, head 179 [came back as 10](bugs/a-missing-segment-cost-all-later-blocks.md).
- A listing gives the size of whatever is there, so a cut segment [could not be put back](bugs/a-cut-segment-could-not-be-put-back.md).
- One segment in cold storage failed the restore, even with `--accept-loss`, since only "missing" and "damaged" counted as losses.
- With 330,000 names at 200 ms a page, which is seven months at the reference load, the listing passed its 60 s and no restore worked. Two seconds of throttling ended one too.

## Options

Only the last was built. The figures of the others are computed, for a year of 560,000 segments at about 110 bytes an entry.

| Option | A restore reads | Why not |
| --- | --- | --- |
| Keep the listing, page it, and bridge gaps | 560 pages of names, one after another | It grows with the chain, and a gap beside a fork cannot be bridged. It remains as the conversion of old archives, so it is measured below. |
| One manifest, written anew | 60 MB | A late upload can replace it with an older one, as [once happened to the tail](bugs/a-late-upload-broke-the-tail.md). |
| A flat series of pages | 8,750 pages of 64 | It still grows with the chain, and so does each replica's copy of the restored tables. |
| **Heads over a tree of pages** | One head of at most 252 entries | Chosen |

## The design

[The manual](../docs/archive.md#the-archives-manifests) has the format. These are the reasons.

- **A head is a new object each time.** The store cannot list backwards, and probing numbered heads would stop at a lost one. So the key's digits are folders, and four short listings find the newest.
- **A page is named by the rows that it covers,** as a segment is. A restored history thus shares its parent's pages, and two leaders need no agreement.
- **The restored tables hold ranges in place of the old segments,** and the leader expands them through Raft. Looking up pages on every read would have needed no new command, but the scrub and the repair of pages both work from the tables.
- **The manifest is a shortcut, and never the only way.** Names still hold both hashes, so a lost page is rebuilt from a listing of just its range. The same code converts an old archive. So linking by names is gone from the usual path, but not from the code.
- **The ledger's head names only a snapshot,** since that already lists every segment.
- **A restore reads only the newest 360 segments.** Reading all of a year is 9 TB. The price is that older damage is reported by the restored leader, and not by the command.

## What went wrong on the way

- Keeping every block past a gap is not always better. If no snapshot of the state follows the gap, no follower can ever start, where 0.3.0 at least gave a shorter chain that ran.
  Cutting there automatically would lose blocks that putting one object back could save. So the operator chooses, with `--stop-at-segment`.
- The first draft let a log whose records were lost fit any ledger, since nothing contradicted it. A forced log could then have been paired with blocks that it never had. Now it fits only if its generation has no other log.
- The first draft took every name that nothing follows for a history, with a listing for each. Stray names would have cost quadratic time. A name now counts only if it leads back to a known history.
- Pages were first stored with a plain put, so a conversion could overwrite one. Creating them only if absent mended that, and broke two other things: a repair left damaged lower pages in place, and a page in cold storage failed every conversion.
- A model that tested restores ran a copy of the log's disks beside the log. Both wrote heads to one manifest, and the copy's higher key hid the chain's, so a restore offered to lose 82 s that the archive held.
  A leader had compared the heads with its own segments only when it took over. It now does so every 2 s, and moves to another branch if the newest is not its own.

## What a manifest does not mend

A lost piece of the open segment, or of the ledger's entries, still costs what follows it, since later commands cannot be applied without it. The running leader replaces such a piece, and a restore reports the loss.

## Measured

All runs shared a 32-core virtual machine whose load average was 150 to 400, on four to eight of its cores. Each figure is one run, so only large differences mean anything.

### The number of objects

`scripts/time_restore.sh` cut a real log into a segment for each row, and put it in SeaweedFS on loopback. A proxy answered 503 for 2 s in every 10 s, and to one in fifty of the other calls. The build was partly unoptimised.

| Seconds until | 5,583 segments | 567,306 segments |
| --- | --- | --- |
| Both groups are restored | 2.5 | 7.6 |
| A new payment is final | 8.7 | 20.0 |
| The oldest record can be read | 8.8 | 124 |
| Both groups are restored, with no manifests yet | 6.7 | 88.6 |
| A new payment is final, with no manifests yet | 20.9 | 100 |
| The conversion has then ended too | 27 | 703 |

A hundred times the objects took 2.3 times as long from the manifests. These runs cannot say how much of that is noise: starting the restored small chain took from 3 to 17 s in five tries, and the large one 12 s in both.
The evidence that the work does not grow is in the tests, which count the same calls to find a long history as a short one. Only the log's segments were a year's, and each held a single row.

The run found a fault that no test had: `bootstrap` repeated its calls for only 5 s, and refused to start the restored chain. It now waits as a restore does.
The conversion stores its 9,000 pages one at a time, which is why it is slow.

### The same in a release build, with the calls counted

Those runs left open whether 8.7 s against 20 s was growth. So the proxy now counts calls, and the script restores each archive five times in a row. The load was 130 to 250, on two cores.

| Restore | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Seconds until a payment is final, 5,913 segments | 11.6 | 20.0 | 20.5 | 17.5 | 19.8 |
| The same, 563,100 segments | 17.7 | 17.1 | 10.7 | 17.3 | 23.3 |
| Calls answered by then, 5,913 segments | 2,373 | 2,952 | 3,209 | 3,429 | 4,545 |
| The same, 563,100 segments | 2,446 | 2,604 | 3,196 | 2,985 | 3,236 |
| Listings by each `restore` command, 5,913 segments | 107 | 152 | 189 | 228 | 267 |
| The same, 563,100 segments | 109 | 148 | 187 | 224 | 264 |
| Seconds until the oldest record can be read, 563,100 segments | 112 | 170 | 120 | 140 | 288 |

**It was noise.** A restore takes about 11 s or about 18, whatever the size, which fits its meeting one spell of throttling or two. What does grow is the number of histories, by 40 listings a command for each.

The last row grew with the objects, because the restored leader fetched a page, committed it, and only then took the next. It now has eight under way, which is as many calls as it lets an archive have.
With 100,760 segments and the two builds in turn, the oldest record could be read after 15, 23 and 15 s, against 30, 28 and 33 s. We did not run the year again. The conversion still stores one page at a time.

### The number of IDs

An optimised debug build restored a devnet with one replica of each group from a folder. Each allocation was created and revoked with undated command IDs, and so left three IDs.
The first restore at each size replayed the entries since the size before. The second started from the snapshot that followed the first.

| IDs | Snapshot | The ledger's restore from that | Until a payment is final | The ledger's restore with the replay | Until a payment is final |
| --- | --- | --- | --- | --- | --- |
| 0 | | 0.1 s | 2.4 s | | |
| 300,000 | 28 MB | 0.5 s | 3.3 s | 1.5 s | 4.5 s |
| 900,000 | 57 MB | 2.9 s | 8.8 s | 4.7 s | 9.6 s |
| 3,000,000 | 100 MB | 4.9 s | 11.1 s | 16.1 s | 28.7 s |

That is roughly 1.6 s for each million IDs, nearly all of it on one core, and about 9 s for each million commands that are replayed. A year at the reference load leaves about 23 billion IDs, which at that rate would take ten hours.
So the IDs are now the limit. A restore reads the snapshot twice and inserts it row by row, and archiving the tables' own files would avoid both.

From the throttling server, a release build took 19.9, 11.5 and 18.6 s until a payment was final with 300,000 IDs, and 26.7, 27.1 and 26.5 s with 3 million. That is about 3 s a million, give or take a spell of throttling.

### Earlier releases

The real binaries of 0.2.0 and 0.3.0 each ran a devnet, restored it once, and ran on. This release then restored each archive with its second segment missing, converted it, and restored it in the same way again.
A chain of 0.1.0 was upgraded in place and then restored. With the segment put back, all 30, 31 and 22 payments had their receipts, and an audit from genesis passed.
