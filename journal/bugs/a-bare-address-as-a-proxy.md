# A bare address in `trusted_proxies` was called an invalid address

- **Topic:** Admission and load

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** A node with `trusted_proxies = ["192.0.2.7"]` did not start, and said `invalid IP address syntax` of an address that is valid.

**Cause.** The setting takes networks, and the message was the parser's own.

**Fix.** The message says that it is not a network, and gives the one to write, here `192.0.2.7/32`.

**Test.** `a_proxy_that_is_not_a_network_is_told_how_to_write_one`.

**Cost.** None.
