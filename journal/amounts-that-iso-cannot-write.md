# Amounts that ISO 20022 cannot write

- **Topic:** Operating
- **Summary:** Genesis can refuse fine amounts. Elsewhere camt fails, or on request books the steps between rounded balances.

**The problem.** A coin has 18 decimal places and an ISO amount has five. A model that tried 0.3.0 settled a leg of one wei. With an allocation that anybody may draw, any stranger can therefore give a bank a balance that no camt statement can show.

The options were compared by argument, and only those in bold were built.

## Refusing finer amounts

| Option | Result |
| --- | --- |
| In the gateway | Its code would depend on genesis, and the caller would pay for a revert. |
| In `Params` | They are hashed and frozen, and nothing in execution needs the limit. |
| **In Harrowgate's test of legs, from genesis** | It is one more reason for a denial, so it holds for contracts too, shows in estimates and costs the sender nothing. Builders get the limit with their copy of the allocations, and predict it. |

It is off by default, since the examples and the load generator pay any number of wei. A chain cannot turn it on later, because its balances may be too fine already.

## Chains without the limit

| Option | Result |
| --- | --- |
| Always fail | One wei would end a bank's camt statements for good. |
| Round each entry | A million entries of 0.000004 add up to 0 beside a balance that rose by 4. |
| Round each entry, and add one for the difference | It needs a running sum across pages, and books an entry that never happened. |
| **Fail, unless asked to round. Then round the balances, and book the steps between them** | The entries add up exactly, days still chain, and a page needs no state. Each entry is within 0.00001, and states its exact amount. Two equal payments can be shown as different amounts. |

A fine entry between two round balances is found only when its page is written. The command then exits with 1 and leaves a document that is not well formed. Spooling to a file would avoid that, at 868 MiB for a million entries.
