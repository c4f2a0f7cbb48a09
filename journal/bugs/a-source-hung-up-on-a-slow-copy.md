# Behind 3 Mbit/s a copy never ended

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested slow links from outside.

**How it showed.** An empty ledger replica behind 3 Mbit/s still had 78 MB to fetch at its fourth attempt, as at its first. The source ended each connection after exactly 30 s.

**Cause.** A callee drops a caller that it has not heard for 30 s. Its ping waited behind megabytes of the reply, and the caller had nothing to say: it pings only in silence, and updates its window only after about 3 MB.
Receipts had mended this for large requests, but not for replies. Also, the source let go of the pinned files 30 s after it had handed over its last piece, which could be minutes before that piece arrived.

**Fix.** While a reply keeps arriving, the caller knocks on that connection every 5 s. That covers every download, not only copies. The request to keep the logs, which a copying replica sends each second, keeps its pin too.
Counting the callee's own writes as progress was rejected, since a socket takes megabytes at once and then nothing for a long time.

**Test.** `a_reply_that_outlasts_the_callees_pings_arrives`, in `crates/net`. Its first forms passed without the fix, because they used the connection that also carries a node's routine calls. It now uses one of its own, as a copy does.
The script that showed the bug then copied 70 MB in one attempt. The pin has no test of its own.

**Cost.** One refused call every 5 s for each reply or feed that brings 64 KiB in that time. The test takes 34 s.
