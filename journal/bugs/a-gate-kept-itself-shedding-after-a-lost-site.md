# A gate kept itself shedding after a lost site

- **Topic:** Admission and load

**Found by** a model that cut off the leaders' site on 20 machines, at 100,000 sends a second.

The log paused for a few seconds. With wallets that resend, the chain then carried half of the load, and went on shedding after the site was back.

**The cause.** While it sheds, the gate allows only the time that it expects a send to take. A batch took two appends, and the expected time was the lost leader's, so less got in than the log could take. The line for resends left the gate idle for much of the remaining time.
A resend that had to be rejected was shed as well, with the rest of its batch, for as long as its client was being shed.

**The fix.** [Several changes](../the-gate-when-a-site-is-lost.md) let sends wait out the pause, and keep the gate full while it sheds. A send is put off as undecided for at most 2 s.

**Cost.** After a stall of the log, a send can wait 2.7 s at the gate before it is shed. `overloaded` takes 100 ms or more.

**Tests.** Those in `crates/admission/tests/lost_site.rs`, `a_batch_of_a_thousand_sends_takes_one_trip_to_the_log`, `a_node_sheds_no_sooner_than_it_would_accept` and `a_resend_that_has_to_be_rejected_does_not_stop_its_clients_line`.
