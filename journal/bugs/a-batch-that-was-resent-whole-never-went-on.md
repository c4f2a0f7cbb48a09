# A batch that was resent whole never went on

- **Topic:** Admission and load

**Found by** the test of [a client's line](../resends-in-line.md), once its batch had 6,000 sends.

The API says to send a partly shed batch again, and that it goes on from there. While the node was shedding, it let the first 1,024 sends in and shed the rest. At each resend those 1,024, which were now repeats, took the batch's room again. So no other send ever got in, and the resends themselves kept the node shedding.

**The fix.** If all that got in proves to be repeats, the rest of the batch goes to the gate again. Each part still needs room there.

**Test.** `a_large_backlog_of_resends_is_taken_in_any_order_and_passes_no_send_of_its_batch`.
