# A filter skipped events after a WebSocket's close

- **Topic:** Wallets

**Found by** a model that tried suspected losses on real processes.

**How it showed.** A hundred clients polled a paused node, and closed their sockets before it woke. In four runs, 3 to 27 of their filters never gave their event.

**Cause.** The socket started each call before it had read the close frame behind it, and the call moved its cursor with no look at the socket.

**Fix.** A call's effects now go with its reply. A socket runs them only under a lock that its reader holds while it takes what has arrived, and only if no close was among that. Replies with no effect take no lock.

**Test.** `protocol::a_call_has_its_effect_only_if_its_reply_is_ahead_of_the_sockets_close` in the tests of the public port.
