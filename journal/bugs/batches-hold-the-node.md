# A few batches froze an rpc node, and one starved itself

- **Topic:** Admission and load

**Found by** models that tested the public ports and wallets from outside.

**How it showed.** Four batches of 1,000 queries for a receipt with 40,000 logs left a node silent for 60 s. On an idle node, 2,231 of one batch's 5,000 queries for withdrawals got `busy`.

**Cause.** Receipts were rendered on the sockets' threads. A batch yielded only after 128 answers, and went on making replies once its limit was spent. Its 1,024 running calls each had 5 s to get one of two workers, behind each other.

**Fix.** A receipt of over 16 KiB is rendered on a worker. A batch yields after 2 ms of computing, and keeps the order of its calls. Once a reply is withheld, the other calls of that method end with the same error.
A call's wait starts again when another call of its batch gets a turn or a result.

At first only a result counted. A model that reran the case on an overloaded machine still got `busy` for 687 of 5,000: the query takes a worker three times, and the line is first come, first served,
so 1,024 calls went through one step with none finishing. `a_batch_whose_calls_take_several_turns_is_not_busy` shows that.

**Tests.** `batches` in `crates/admission/tests/port`. No test shows on which thread a receipt is rendered.

**Cost.** Two readings of the clock for each poll of a call, which was not timed. A small reply that follows a withheld one in its batch can now be an error too.
