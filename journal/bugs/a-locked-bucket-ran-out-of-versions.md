# A locked bucket ran out of versions

- **Topic:** The archive and history

**Found by** a model that read Kestrel beside the documentation of S3, and shown with a mock bucket that took eight versions of a name.

Object Lock keeps every version of an object for its whole period. Probes are written over up to 8,640 times a day, and some releases of MinIO refuse a name's 10,001st version. `kestrel status` then failed, and nothing more was dropped.

| Option | Verdict |
| --- | --- |
| Advise a rule for noncurrent versions | We did that first. No rule removes a locked version. |
| Give each write a new name | Every store would pile them up, since nodes delete nothing, and the state's snapshots take gigabytes. |
| Put the date in each name | A node that was down for a week would have to search for its catalog, and release 0.5.0 would find none. |
| **Move on to `NAME~000001` when the bucket refuses** | **Kept.** Only the bucket's code knows, and a bucket with no limit holds what it did before. |

Each read or write of such an object costs a listing more. An upload in parts fails once before it moves on, which empties that one slot of the state's snapshots.
The versions still take room until their lock ends. It was tried only on mock servers.
