# Shed sends piled up behind expired nonces

- **Topic:** Admission and load

**Found by** [the sweep of outages](../a-sweep-of-outages.md), in which 14 cells had got worse since 709bc6a5.

With deadlines, busy senders who resend had nearly every payment refused for minutes after a stall. With a verifier at 1.5 times its need, a stall of 20 s was enough, and it did not end.

**The cause** was our own [gate behind an expired backlog](../expired-backlogs.md). It told those wallets to resend, so they signed ever higher nonces behind the expired ones. All were accepted and refused when the gate opened, which made the chain miss again.

**The fix.** A sender that has a transaction in that backlog [gets `sender_backoff`](../a-backlog-at-the-wallets.md), and so stops.

**Cost.** Its payments fail during the stall, and each rejection takes the slow path.

**Tests.** `no_new_send_is_taken_until_a_block_has_refused_what_has_expired` and `a_sender_that_must_back_off_is_told_so_behind_a_shed_send_but_takes_no_place_in_the_log`.
