# Rebuilding the log from the archive alone

- **Topic:** The log and its followers
- **Summary:** The open segment goes to the archive every 2 s, and segments' names form a chain.
- **Overturned by:** Its names: [a-late-upload-broke-the-tail](bugs/a-late-upload-broke-the-tail.md). Linking by listed names: [manifests](manifests.md)

A segment reached the archive only when it was sealed, which takes up to ten minutes. And the hashes that say which objects are the log were only on the replicas' disks. So losing
every disk meant going back to a backup. All verdicts here are argued.

| How the newest records get there | Verdict |
| --- | --- |
| Seal a segment every 2 s | 16 million objects a year even on an idle chain, each with a row that every replica keeps for good. |
| Upload the whole open segment every 2 s | 8 MiB each time, on average. |
| Upload what is new, under new names | The archive deletes nothing, so it would hold every record twice. |
| **Upload what is new, under numbers that start again with each segment** | Chosen. |

Overwriting needs two rules. A segment keeps its pieces until it has been archived whole. And each replica has its own folder: with one for the group, a deposed leader could overwrite a
piece in the middle, and the rest would be useless for up to ten minutes. At a high rate segments are sealed faster than pieces are written, and a piece then has no rows. It only says
which segment is the last.

| How the sealed segments are found | Verdict |
| --- | --- |
| Archive the list of segments too, in pages | A new leader has to find out where the pages stand, and the last page is rewritten for ever. |
| List the archive, and take the objects in order of position | After a restore, it also holds the segments of the lost history. |
| **Put the end and the hash before it in each name, and walk back from the last piece** | Chosen. It takes one listing of the archive. |

The machine's own state is not stored at all. The last row has the count of bytes and the time, and the next append reports the head.
