# A WebSocket hid a stale pending read

- **Topic:** Wallets

**Found by** a model that compared the manual's pages with each other, and ran the case on which they differed.

**How it showed.** With the builder paused, a `pending` balance lacked an accepted payment. HTTP marked that reply stale. On a socket, `kestrel_checkHead` said `stale: false` before and after.

**Cause.** That method told only of its own check of the head. A reply is also stale if transactions wait for Harrowgate, or if its legs went unchecked.

**Fix.** A stale reply on a socket marks the connection, and the next `kestrel_checkHead` there reports and clears that. An error in the reply's place would have kept wallets on sockets from getting estimates during an outage.

**Test.** `a_socket_can_tell_that_a_pending_read_lacked_what_waits_for_harrowgate`.

**What it costs.** The first check after an outage can say `stale` once more.
