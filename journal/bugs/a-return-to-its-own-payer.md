# A return to its own payer broke a statement and the audit

- **Topic:** Banks

A bank can own an allocation that pays itself. When it returns such a withdrawal, it is both the deposit's owner and the payer who is told of the return. The tests that came with returns all used two banks. Two checks found a bug each in their first runs, before any release.

- **The simulation:** in 12 of 20 seeds an entry did not follow from the last. The payer was told of the claim before the update that moved the cash, but with the new balance. So the statement booked an empty entry there. The payer is now told second.
- **The independent check:** the audit reported five legs on deposits that were not live. The news of a return has the deposit's ID and no state, which the audit took for its end. Only an update with a state now changes what can pay.
