# A private chain could stay shut for good after a restore, and `status` passed

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools.

**How it showed.** After a forced recovery that lost no block, every send was rejected, while `kestrel status` said that the chain was waiting for transactions. If no officer had coin, none could pay for the renewal, and nobody could send them any.

**Cause.** Only officers were exempt from the lapse, and nothing looked at lapsed rights.

**Fix.** A sender that only the lapse stops may make a payment with no data to an officer. Each rpc node reports what is left to renew, which `status`, the page and `kestrel_problem` show. Free gas for officers would have needed a rule of execution.

**Test.** `while_rights_have_lapsed_the_node_says_so_and_a_wallet_can_pay_only_an_officers_gas`, and `hiding` in the cluster tests.

**Cost.** A wallet whose suspension the restore has undone can pay an officer until the renewal. Meanwhile a wallet can also find out whether an address is an officer's.
