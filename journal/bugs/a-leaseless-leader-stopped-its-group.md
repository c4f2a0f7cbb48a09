# A replica with no lease led, and stopped its group

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested upgrades from release 0.5.0.

**How it showed.** One host of three had been upgraded, and restarted without its archive. Its peers ran 0.5.0, and so lent it no lease. It won the next election, and the group served nobody for the 45 s that were watched, although two healthy replicas reached the archive (5 of 5).

**The cause.** Elections knew nothing of the permit to serve. Loans hide that once every peer can lend.

**The fix.** A replica says in its probes that it has no permit. It then stands last, and a leader hands over after 2 s, but each only while some other voter has one. A peer of an earlier release says nothing, and so counts as having one.

Calling such a replica *draining* would have needed no new field. But during a takeover's wait no replica has a lease, and they would all have lost their order of standing.

**The tests.** `a_replica_with_no_permit_is_elected_only_if_no_other_has_one` and `a_leader_with_no_permit_hands_the_lead_to_a_member_that_has_one`.
