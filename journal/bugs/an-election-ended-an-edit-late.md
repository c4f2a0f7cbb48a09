# An election ended an edit after its `closesBy`

- **Topic:** Wallets

**Found by** a model that tried the project's known issues from outside.

**How it showed.** In six elections of six, `revoked` was dated 32 to 98 ms after `closesBy`.

**The cause.** The ledger's time moves only with commands, and no group applies one without a leader. The first command afterwards moved the time past the deadline, and only then ended the edit.

**The fix.** Under protocol version 5, time stops at a deadline that it would pass, and the holds lapse there. No command lies between, and a read of cash or of updates waits for that lapse, so no client sees the edit wait past its time. A wider margin before the deadline was considered, but a longer election would pass that too.

**The tests.** `an_edit_whose_deadline_passes_in_an_election_ends_at_its_deadline`. The wait of a read has no test of its own.

**The cost.** Just after an election, such a read can wait for one tick. The fix only dates the lapse: a bank still hears of the edit only once there is a leader. As before, no leg settles after the deadline.

**What stays open.** No replica can tell the bank sooner. The old leader may have replicated a commit that settles the held leg, and only the next leader decides whether that entry stands. So until then nobody knows how much cash the edit returns, and an answer would be a guess.
Holds already lapse 250 ms early. For any margin, an election that begins just before it and lasts longer passes the deadline, and each second of margin discards blocks that would have committed in time. `a_bank_hears_of_an_edits_end_by_its_deadline_during_an_election` is expected to fail.
