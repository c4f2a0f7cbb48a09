# A long batch reordered its senders

- **Topic:** Wallets

**Found by** a model that tried to break [the fix for batches](a-batch-ran-out-of-order.md) from outside. Release 0.4.0 has it too.

**How it showed.** With no fault, different senders' transactions in a batch of over 64 changed places, which changed who was paid from an allocation.

**Cause.** A batch goes to the log in groups of 64, and several appends are on their way at once. A group waited only for [its own senders'](a-full-log-left-gaps-in-a-batch.md) earlier groups.

**A wrong guess.** That earlier fix turned down the simple rule, since "a payroll of 10,000 would then take 157 round trips". It would not: all groups that gather during one append leave together in the next. The two fixes that followed each added an exception to the narrower rule.

**Fix.** A batch has one wave on its way to the log at a time. The set of senders and the flag for suspects are gone.

**Test.** `other_senders_of_a_long_batch_do_not_overtake_a_slow_append`, at an rpc node and a front.

**Cost.** A batch of over 64 sends takes at least two round trips to the log, where different senders took one.
