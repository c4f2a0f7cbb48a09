# HTTP/2 streams without bodies filled a node's memory

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

**How it showed.** One client opened 2,000 connections, sent the heads of 200 requests on each, and sent no bodies. That took an rpc node, a front or a ledger replica from about 50 MiB to about 1,280.

**The cause.** The budget for requests counted only a body's bytes. Each stream also costs a task, about 3 KiB in all, and nothing counted those. The limit of 200 for a connection was hyper's default, and is now stated.

**What we did not do.** Fewer streams for a connection would cost a balancer its waiting wallets, and so would counting a stream until its answer. Closing the connection would hit everybody behind that balancer.

**The fix.** The listener of every port counts a stream from its head to the end of its body, in the budget `streams`. With no room it answers HTTP 429 at once, before the request's work exists.
A small body that comes with its head needs no room, so a burst of payments is not turned away.

The same flood now takes those nodes to between 360 and 410 MiB, in one run of a debug build. The counted streams are about 100 MiB of that. The rest is about 110 KiB for each connection, which counts as eight against the limit.

**The tests.** `streams_whose_bodies_never_come_are_bounded_and_spare_others_on_their_connections` fails without the fix. The two beside it guard a balancer's waiting calls and its bursts.

**The cost.** A client that has over 16,384 unfinished bodies gets 429 for more, beyond 8 on each connection. The time that counting takes was not measured.

**A related case.** As many whole requests whose short replies were never read took 330 to 590 MiB, before the fix, which does not change them. Only their replies' bytes are counted.
