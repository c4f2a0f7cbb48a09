# `status` and `audit` failed with the operator's own authority or a rotated token

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With rpc certificates from another authority, `status` said STALLED while the head moved. After the operator's token was rotated, `audit` exited with 2.

**Cause.** Both trusted only what `cluster.json` holds. `bank` and `operator` also ignored `--ca` unless they had `--url`.

**Fix.** `audit`, `bank` and `operator` share `--ca` and `--token-file`, and `--ca` adds to the deployment's authority. `status` sends no secret and reads everything else from ops ports, which have no TLS, so it takes any certificate for its one public call.

**Test.** `harrowgate_serves_https_and_only_to_a_client_that_trusts_it` and `an_audit_passes_and_catches_each_falsified_record`.

**Cost.** `status` does not notice a bad public certificate.
