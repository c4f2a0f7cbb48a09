# Idle connections kept their buffers

- **Topic:** Admission and load

**Found by** a model that tested the chain's limits on real processes.

One client opened 3,000 HTTP/1.1 connections, made one request of 600 KB on each, and left them idle. The rpc node kept 767 KiB for each, which no budget counted.

**Most of that was the test's own.** Its devnet ran with `--faults`, and the fault injector relays each connection through buffers that grow to about 650 KiB. No deployment has those. We saw this only when the fix below left 680 KiB.
Without the injector a connection kept about 90 KiB, which is 1.4 GiB at the default limit of connections.

**Cause.** hyper doubles a connection's read buffer whenever a read fills it, and the buffer stays with the connection until that closes, ten minutes later.

**The fix.** No read fills hyper's first buffer of 8 KiB, so it never grows, and such a connection keeps 29 KiB. Closing it was the other way, but a client that sends large batches would then connect again for each, and a close can meet a request that is on its way.

**Cost.** A large request over HTTP/1.1 takes one read for each 8 KiB. In a test build, one of 600 KB took 1.4 to 1.6 ms of CPU in place of 1.2 to 1.3, which is about 0.1 µs for each send that it could hold.

**Test.** `idle_connections_keep_no_buffer_of_a_large_request`. It replaces an expected failure that measured the injector.
