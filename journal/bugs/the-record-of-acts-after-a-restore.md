# The officers' records were wrong in four ways

- **Topic:** Banks

**Found by** two models that tested the banks' side and the core from outside.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A copy of the record of acts, made by its cursor, kept a pay-in that a restore had undone. | `listActs` never checked its cursor. | The number of an undone act gets `history_restored`, with the last act that stands. |
| The record lacked an approver's attempt to pay cash in. | The API refused it before the state machine, which alone records. | An approver's call of an operator's method reaches the machine, which refuses it. |
| A restore was dated at its backup. | It was recorded before the ledger's time had moved. | Its first command dates it. The recovery's number would not do, since that can be a day ahead. |
| A blocked wallet was listed from block 16, and was blocked from block 5. | A restore brought the waiting change forward, but not the wallet's row. | The rows are rewritten too. |

The last two change replicated state, so they hold from protocol version 5 on. The `restored` update still has the time of the state that was restored.

**Tests.** In the ledger's tests: `the_cursor_of_an_act_that_was_undone_says_where_to_resume`, the end of the test of appointments in `officers`, `the_record_of_acts_dates_a_restore_when_it_ran_and_not_at_its_backup`
and `a_blocking_that_a_restore_brings_forward_is_listed_with_its_new_block`.
