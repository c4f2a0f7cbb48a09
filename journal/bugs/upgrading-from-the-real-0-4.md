# Upgrading from the real release 0.4.0

- **Topic:** Wallets

Release 0.4.0 promises a rolling upgrade, which had met only a stand-in for its successor. `tests/upgrade/run` now takes the real binary in `KESTREL_PREVIOUS`, and `tests/upgrade/from-release` does the same for a deployment with that release's examples.
These runs went to a release build of `0e2455fb`, on one overloaded machine.

| Run | Result |
| --- | --- |
| The independent check, first run | 92 of 93 checks passed. `commands_are_idempotent` failed ten times. From the first drain to the last, no two commits were over 1.9 s apart, with blocks of 1 s. |
| The same, with the change below | All 93 passed. |
| `from-release`, from 0.4.0: upgrade, go back, upgrade, activate | The old examples ran unchanged at each stage. All 1,000 payouts were paid and reconciled, and the audit had no finding. |
| `from-release`, from 0.3.0 | Passed |

**The failure.** In all ten cases a refused command was repeated at a replica of the other release. The code, message and reason were the same, and only the newer reply had the new field `recorded`.
The check compared whole replies, so it forbade any new field, which a release may add. It now lets a reply lack that one field if the record shows that its replica was running the old release. Runs of one release, and of the stand-in, are checked as before.
