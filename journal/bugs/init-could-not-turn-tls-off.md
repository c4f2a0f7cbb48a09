# `init` could not turn TLS off

- **Topic:** Admission and load

**Found by** a model that tested the operator's tools from outside.

**How it showed.** After `rpc_tls = false`, the cluster's files gave `http` URLs while the node still served TLS. `kestrel status` said that no rpc node answered.

**Cause.** `init` keeps the paths that an operator has edited, and took its own earlier `tls` section for such an edit.

**Fix.** It keeps only paths that differ from its own. If an rpc node or a front has such paths and its host lacks `rpc_tls = true`, it refuses, since dropping them would turn off TLS that somebody had set up on purpose.

**Test.** `tls_is_turned_off_with_its_url_but_never_the_operators_own`.

**Cost.** An operator who added TLS to a config by hand must add `rpc_tls = true` before running `init` again.
