# One subscriber stalled a front

- **Topic:** Admission and load

**Found by** a model that tested overload from outside.

**How it showed.** Four subscriptions replayed large blocks' outcomes over 100 Mbit/s. Other wallets' sends took up to 8 s, and the front failed `/ready`.

**Cause.** Long results crossed a session in pieces, but notifications went whole.

**Fix.** A notification of over 256 KiB goes in the same pieces, to a front that says that it takes them.

**Cost.** Such a notification takes a round trip to the rpc node for each piece.

**Tests.** `a_call_overtakes_a_long_notification`. Its first draft narrowed the front's link, and passed without the fix, because the calls overtook the message on its way to the client.
