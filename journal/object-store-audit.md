# What the object store's failures mean

- **Topic:** Operating
- **Summary:** An object is missing, damaged or unreadable, or the store is away; no failure is an empty folder.

**The problem.** A model that tested the archive from outside found that one object in cold storage stopped the scrub in silence, that a listing of over 60 s made every restore fail, and that two seconds of throttling did too.
All three came from one habit: the code knew "not found", and called everything else "the archive is away". So every use of `object_store` 0.14.3 was compared with that library's documentation and source.

## What the library does

| In the library | What it did to Kestrel | Now |
| --- | --- | --- |
| `list_with_delimiter` fetches every page in one future. | One limit of 60 s covered a year's 560 pages, and a failed page lost the rest. | `list_paginated`, with a limit and retries for each page |
| The order within a page is not promised. | Nothing seen | Listings are sorted. The test server reverses each page. |
| **Every field of its `ListResponse` is optional, and the root element is not checked.** | A proxy's page or an error document that comes with status 200 is an empty folder. | An HTTP connector refuses a listing that has no `ListBucketResult`. |
| It ignores `IsTruncated`, and goes on only with a continuation token. | A server with only the first version of listings seems to have 1,000 objects. | The same connector refuses that. |
| Any 404 is `NotFound`. | A missing bucket was a missing object. | Only `NoSuchKey`, or a listing that lacks the name, means missing. |
| 403 is `PermissionDenied`, whether the object is in cold storage, is hidden from limited keys, or the keys have expired. | Cold storage was an outage. | A listing and a second read tell the three apart. |
| 409 is `AlreadyExists`, although nothing was written. A conditional put whose reply is lost is repeated, and then gets 412. | A claim could think that it had lost to itself, or to nobody. | `create` reads the object, and compares its bytes. |
| It retries 5xx, 408, 429 and failed connections, by default ten times within three minutes. | Kestrel allowed two retries, so that a node reports a failure soon. That also ended commands. | Commands repeat a call for two minutes. Nodes keep the two retries. |
| A request may take 30 s by default, and a connection 5 s. | The first was already off. | Unchanged: each call has the archive's own limit. |
| Its folder store makes every folder on a path, and lists no file whose metadata fails. | A link to an unmounted volume was an absent object. | Folders use the file system directly. |

## What callers do

An error is now `Missing`, `Damaged` or `Unreadable`, which are one object's loss, or `Unavailable`, which says nothing about any object.

| Caller | Found | Now |
| --- | --- | --- |
| The scrub | It read a segment that failed again and again, and reached no other. It also read nothing until a whole listing had succeeded. | It names the segment and goes on. Its passes need no listing of the segments. |
| The check before a drop | An unreadable copy was never replaced, so nothing more was dropped. | It is uploaded again. |
| The list of state snapshots | One unreadable slot hid the other 19. | That slot is passed over, with a warning. |
| The audit's check of the ledger's segments | An unreadable one was an outage. | It is a loss. |
| An rpc node's `has`, and its catalog | They count an unreadable object as absent. | Kept. The only effect is that it is stored, or checked, again. |

**No list of statuses is complete.** One object's read may always be cut off, time out, or get 502. Calling those `Unreadable` in the archive itself was rejected, since throttling looks the same and a restore would give up good data.
So only the scrub judges them: a read that fails twice, each time followed by an answer of the store, is reported as "cannot be checked". That fails `status`, and nothing is given up for it.

**A wrong guess.** The first pass over the library looked only at its errors. The two worst findings are in replies that it takes for successes.

**Left.** A server that ignores `If-None-Match` leaves a race between two claims, since `create` can then only look first.

**Tests.** `tests/buckets.rs` and `tests/folders.rs` in `kestrel-archive`, and `a_segment_that_cannot_be_read_is_named_and_the_scrub_goes_on`.

## Insisting was lost in a part

After epochs were added, a restore gave up 0.3 s into two seconds of throttling, in two of eight tries. It insisted on the chain's archive, but `Archive::part` began with default bounds, so its reading of
the epochs did not. A part now inherits that setting. The test is `a_part_of_an_insisting_archive_outlasts_throttling`.
