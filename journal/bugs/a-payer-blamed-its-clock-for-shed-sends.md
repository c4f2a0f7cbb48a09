# A payer blamed its clock for shed sends

- **Topic:** Wallets

**Found by** a model that tested payers after a restore, on real processes.

**How it showed.** Nodes shed a payment's first attempt until it had expired. `pay` then said `unknown`, "check the clock", with a minute of its time left.

**Cause.** Any expiry of an attempt that no node had judged was taken for a slow clock.

**Fix.** That holds only if the attempt's first send was answered. Otherwise the payer signs again, as it does after a crash.

**Test.** "an attempt that nodes shed until it expired is signed again" in `tests/clients/machine.json`.
