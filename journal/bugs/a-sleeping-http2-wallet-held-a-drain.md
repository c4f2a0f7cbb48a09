# A sleeping HTTP/2 wallet held a drain

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

A wallet that had made one call over HTTP/2, and then read nothing, kept a draining node up for its whole limit of 60 s. Over HTTP/1.1 the node left in 6 s. Any phone that goes to sleep can do this.

**Cause.** A closing port sends GOAWAY and a ping, and ends the connection once the ping's answer shows that no request is on its way. That wait had no limit.

**The fix.** The rule for HTTP/1 now holds for both. A connection goes once the port has been closing for 6 s, the peer has been silent for as long, and no call is open.

**Cost.** A request that a wallet sends as it wakes, before it has read the GOAWAY, can meet the close, as it can over HTTP/1.

**Test.** `an_http2_wallet_that_has_gone_to_sleep_does_not_hold_a_drain`.
