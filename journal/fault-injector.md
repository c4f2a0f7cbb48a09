# One fault injector

- **Topic:** Testing
- **Summary:** One injector makes bad links, bad syncs, wrong clocks and power cuts.

The first tap could cut links and lose replies. It could not fail a sync, move a clock or cut the power, and the only power-cut
test used `SIGKILL`, which leaves the page cache intact. That test would have passed with every sync removed. Three kinds of test
(Rust, `kestrel bench`, and the Python check) needed the same faults, without root.

## Reaching every sync

Most syncs are made inside fjall and raft-log, which offer no hook. The options were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| A file trait in our own code | It misses the libraries' syncs, which are most of them. |
| FUSE, or device-mapper's `flakey` and `delay` | They need root or a mount. |
| A library for `LD_PRELOAD` | `cargo test` does not build a second artifact for the binary that it runs. |
| seccomp's user notifications | Nothing would remain in production, but some sandboxes refuse them, and each sync costs two more context switches. |
| **Define `fsync` and `fdatasync` in the program** | Chosen. With no injector it costs one uncontended lock for each sync. |

The definitions forward through `dlsym(RTLD_NEXT)` and not by a raw system call. Otherwise an operator's or a tester's own preloaded
library would silently stop seeing syncs.

## What a power cut leaves

Copying each file at each sync costs the file's size, and the Raft log syncs an 8 MiB file hundreds of times a second. Catching writes too
would put every socket write through the injector. But every store here only appends, so it is enough to record how far each file
had been written at its last sync, and each folder's names at its own. fjall gives its journal its full size in advance, so "how far" is
found with `SEEK_HOLE`. Hard links keep deleted files until the deletion is durable. The record is on disk, because the page cache also
outlives a killed process.

The model must never produce a state that a real disk could not, or its failures would be noise. Where it cannot see, it assumes that the
write reached the disk. One strict rule was dropped: POSIX does not promise that syncing a new file keeps its name, but ext4, XFS and btrfs do,
and fjall relies on that for blob files. So the sync of the blobs' folder after an ingestion cannot be shown to matter here.

## Control

The tap's faults lasted as long as a connection to the node. That cannot put a node inside a clock leap from its first instruction, since
the connection comes after the start. Faults are now files, which a start reads. Polling them would have cost 115 processes a wake-up every few
milliseconds, and inotify's default allows only 128 instances for a user. So a connection to a socket makes the node read them again, and its
answer tells the caller that the fault is in force. The price is that a killed bench leaves its faults on somebody else's devnet.

Cuts moved from messages to bytes. The tap let HTTP/2's pings through, so a connection that was "cut" never timed out, as a real one does.
The same queue of bytes gives link delays, for clients too, without lowering the rate.

## Checking the tests

`tests/planted-bugs/syncs` removes each sync in turn. Each of its 18 removals fails a test. Some syncs are not on its list: the blobs' folder, for the reason above; the
one after cutting back a failed log, since the model takes a truncation as durable; those of a backup's folders, which the `backup` command makes in its own
process; and the one after a follower drops its data for a restore. Two syncs of folders are gone, since opening a store now makes them.

## What the random schedule found

It found no broken promise. These are single runs of a development build with 1 s blocks, 2 to 3 s proofs and 2 confirmers, on a shared 32-core machine at a load average
that was mostly over 100, so the gaps err high. Seed 3 was long enough for replicas to need copies, and made ten. Only seed 4 ran on protocol version 2.

| Replicas | Seed | Load | Faults | Accepted, all with an outcome | Longest gap between commits |
| --- | --- | --- | --- | --- | --- |
| 5 and 5 | 1 | 300 tx/s for 6 minutes | 133 | 108,486 | 6.9 s |
| 3 and 3 | 2 | 300 tx/s for 6 minutes | 88 | 108,486 | 6.3 s |
| 5 and 5 | 3 | 1,500 tx/s for 10 minutes | 193 | 901,071 | 9.1 s |
| 5 and 5 | 4 | 300 tx/s for 5 minutes | 102 | 89,936 | 7.0 s |
