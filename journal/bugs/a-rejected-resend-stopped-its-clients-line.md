# A rejected resend stopped its client's line

- **Topic:** Admission and load

**Found by** a model that tested [a client's line](../resends-in-line.md) on real processes.

Some of a client's resends had no coin, or had passed their `acceptBefore` in the outage. 40 s after it, 7,100 of its 8,000 good sends were still being shed, by an idle node.

**The cause.** While a caller is being shed, a send that may have to be rejected is shed too, since a rejection takes long. The line took that for a full gate, and so stood still, and it also marked the caller as being shed again.

**The fix.** Only a send that finds no room stops the line or renews that mark.

That left the same trap for a client that also had other sends shed, so such a send is now [judged once it has been put off for 2 s](a-gate-kept-itself-shedding-after-a-lost-site.md).

**Test.** `a_resend_that_has_to_be_rejected_does_not_stop_its_clients_line`. Its first version passed without the fix, probably since its pause of 1 s let the line lapse. It now resends with no pause, and keeps its client among those that are being shed.
