# Resends that waited for the archive made others' edits busy

- **Topic:** Admission and load

**Found by** a model that tested the banks' API from outside.

**How it showed.** While the archive hung, three banks each resent 850 old commands. Of a fourth bank's 300 new edits, 200 got `busy`.

**Cause.** A request kept its units of the `writes` budget until its last call of any kind had ended.

**Fix.** A request's turn in each budget ends with its last call of that budget. A resend that needs the archive leaves the turn, and counts against a budget of its own.

**Tests.** `a_batch_gives_back_the_turn_of_its_writes_while_a_read_goes_on` and `a_call_that_leaves_its_turn_to_wait_keeps_no_other_out` in `crates/admission/tests/port`.

**Cost.** A bank with over 2,048 such resends waiting gets `unavailable` for the rest.
