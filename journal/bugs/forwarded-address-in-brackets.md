# A forwarded IPv6 address counted as its proxy

- **Topic:** Admission and load

**Found by** a model that tested the clients from outside.

**How it showed.** With `trusted_proxies`, a client that the proxy named in brackets and with no port shared the proxy's own budgets.

**Cause.** An address was read bare or with a port, and in no other form.

**Fix.** The brackets are taken off.

**Tests.** `only_a_trusted_proxy_can_name_the_client` in `crates/admission/src/caller.rs`.

**Cost.** None.
