# Four addresses locked everybody else out

- **Topic:** Wallets

**Found by** a model that stressed release 0.4.0.

**How it showed.** Four addresses each kept a quarter of an rpc node's connections in use. None of 20 new wallets could connect.

**Cause.** A full port took a connection in use only from a client with over a quarter of them.

**Fix.** A newcomer takes the quietest connection of the client that has most, if that has over twice what the newcomer's client has. The factor keeps equal clients from closing each other's connections in turn.
A client keeps 8, so that a crowd does not cut off browsers that wait for receipts. One with a token keeps a 64th of the port, since strangers could otherwise push a bank down to 8. It keeps that even while it is idle, since its token cannot help it back in.

**Tests.** `a_newcomer_takes_a_place_from_the_client_that_has_most_however_many_share_the_port` and `strangers_take_nothing_from_a_wallet_with_a_few_connections_or_from_a_banks_part`.

**What it costs.** At a full port, an address with many users can lose connections that are in use. A client with an address for every 8 connections can still fill a port.
