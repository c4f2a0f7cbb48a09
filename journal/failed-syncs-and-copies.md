# Failed syncs, and copies that stopped their sources

- **Topic:** Replication
- **Summary:** A start trusts nothing in the page cache, and serving a copy never stops its source.

## A failed sync

One sync of the Raft log was failed on each replica in turn, each was restarted, and later the power was cut. All six replicas of both groups then
refused to start, with `wal is damaged`. A start had read the failed pages from the cache, synced again, and been told that all was well:
Linux marks such pages clean. We had added that second sync ourselves, believing that it made what a start reads durable.

| Option | Verdict (argued) |
| --- | --- |
| Leave a marker file when a sync fails | The disk that just failed has to store it, and a process can be killed before it sees the error. |
| Drop the file from the cache with `posix_fadvise`, and read the disk | It is only advice, and it says nothing if a page stays. |
| Write the tail again in place | It needs to know where the tail begins, and filesystems differ in what they do with such pages. |
| Treat a hole in the last file as a torn end | After a hole on every replica, that would silently drop acknowledged entries. |
| **Copy the last file to a new one at every start** | Chosen. It is at most 10 MiB of log and a journal of about 64 MB. |

The copy goes through memory, because `copy_file_range` may share blocks on XFS and btrfs, and the new file would then have the same hole.

The copy does not help if the machine reboots first, and the kernel had written some of the failed pages and not others. So a replica also cuts its log
back to the last good sync before it stops. The copy leaves out trailing zeros as well. That ends a limit which [we had left](what-the-stores-assume.md): a last
record that was half written and half zeros counted as damage.

Failing each sync in a store's life in turn found three more faults:

- A store whose creation had failed never opened again (`File exists`), because fjall makes its journal before its version marker. It is now made anew.
- fjall never syncs the folder that holds its tables' folders, nor the store's parent. Under the injector's rules a power cut emptied a new store.
- Listing a store's files for a copy spun for ever if a compaction had failed between writing its version and taking it up.

## A source that is short of descriptors

With three spare descriptors on each of four replicas, emptying the fifth stopped its sources. Our first guess was the `open` of a file to send, whose
error was treated as a broken disk. That was there too, but the test showed another cause first: to list its files a source flushes every table, the flush
failed with `EMFILE`, and fjall then refuses all writes for good. No handling of the error afterwards can help. So a source checks before it flushes, for
descriptors and for disk space, and declines. It counts descriptors without opening any, since a probe that takes them could itself fail a flush.

The question "who can serve a copy" used to open a connection to each member, and now uses the ones that exist.

Declining is not enough for long. A replica under load opens a new log file every 8 MiB and keeps it open, so three descriptors last it well under a minute at the
reference load (argued). It therefore keeps 64 in reserve, and frees them when it runs short. That buys time for an operator, and is no defence against clients who take
descriptors as fast as they are freed.
