# Stock clients misread a simulation and a bad parameter

- **Topic:** Wallets

**Found by** a model that tested the release's admitted limits on real processes.

**How it showed.** viem's `simulateCalls` called a draw on a revoked allocation a success when it traced assets. web3.py raised `ContractLogicError` for a bad parameter.

**Cause.** viem then names the head by its number, and legs were never checked on a numbered block. web3.py takes any object in a call's `data` for a revert.

**Fix.** A simulation checks legs on any block that was the head in the last 10 s. Legs that later blocks have settled pass, or a replay of those would fail. `eth_call` and `eth_estimateGas` give no `data` with a bad parameter or with damage.

**Cost.** Those two methods name the field only in the message, which starts with `invalid FIELD:`.

**Tests.** `legs_are_checked_on_a_block_that_was_just_the_head_unless_they_have_settled_since` and `a_bad_parameter_is_named`.
