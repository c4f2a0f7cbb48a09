# A node with a stuck disk hung queries, and turned sends away

- **Topic:** Wallets

**Found by** a model that tested wallets from outside.

**How it showed.** `kestrel_getWithdrawalStatus` got no answer in 20 s, and kept the workers, so calls that had worked got `busy`. Five of six payments from newly funded wallets got `busy` at the only slow node.

**Cause.** A question to the driver had no deadline, and this method asked one on a worker without checking that the node kept up. A send passed on the error of its pending read, which is `busy`.

**Fix.** Every question to the driver ends after 3 s. The method waits for execution before it takes a worker, and otherwise answers -32002. A send that the node cannot judge is `in doubt`.

A node that is behind also gave a hash for bytes that were finally refused, which has [its own entry](sends-at-a-lagging-node.md).

**Tests.** `a_question_to_a_stuck_driver_fails` in `crates/rpc/src/read/pending.rs`, and `an_rpc_node_whose_disk_is_stuck_is_not_ready_and_still_takes_sends` among the cluster tests.

**Cost.** A pending read fails if one turn of the driver takes over 3 s.
