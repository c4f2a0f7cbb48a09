# A lead that could not commit kept the lead

- **Topic:** Links and followers

**Found by** a model that tested the core under faults, on real processes.

**How it showed.** Three sites each had one participant's verifier, and the link between the lead builder's site and the next builder's was cut. Both groups kept a quorum, but the chain made 9 blocks in 12 s instead of 24. With `--settle-within 6s`, 49 of about 70 payments expired or were shed.

**Cause.** Only the third site's builder could gather every confirmation. But the lead still extended the hold list and answered that builder's pings, so each commit waited two staggers, counted from the commit before it.

**This is open.** The fix that follows is written but not merged, since the whole simulation had yet to run on it. A builder goes last once another has committed a block for which it still lacks confirmations. It takes its place again when they come, when it has gathered enough for a later block, or after 30 s. In three runs of the same case with a cut of 68 s, no payment expired or was shed, and the chain made 21 to 25 blocks in 12 s. The longest waits were 3.9 to 5.3 s, just after the cut, against 2.3 to 2.9 s before it.

**A first attempt** counted only verifiers whose last call had failed, and went on asking for the missed block. It passed in the simulation, where a call fails after 750 ms. But a real call may be held for 16 s, so 20 payments still expired or were shed before the lead moved. And a verifier holds a call about a block that has committed, since it cannot tell that from one that it has yet to derive.

**A second attempt** had such a builder ask for each next block's confirmations out of turn, so that it stayed last for just as long as the cut. No payment expired in two runs. But a builder on a slow link asks too late for every block, so it stayed last for good. `a_node_of_any_role_is_named_for_a_slow_link_and_a_slow_lead_builder_is_replaced` showed that.

**Options that were not built.** These were rejected by reasoning, and not measured.

| Option | Why not |
| --- | --- |
| A standby that committed the head waits for no stagger | Harrowgate gives a copy the same verdict as the first submission. So after one late commit, two builders would submit every block for good. |
| Count the stagger from the proof | The chain keeps up, but every payment waits two staggers. And all builders would submit whenever commits queue up, which is when a copy costs most. |
| Go last whenever a needed verifier is silent | While a participant is down, all builders would go last, and each step of the hold list would wait three staggers. |
| Go last only while holding the lead | The two builders that are cut apart take each other for dead, and could hand the lead to and fro. |

**Tests.** `while_two_sites_are_apart_the_third_leads_and_commits_wait_for_no_stagger` in the builder's simulation. `a_participant_that_no_builder_reaches_changes_no_rank` guards against the third option.

**Cost.** The first block or two after the cut still wait for their staggers. So do one or two each time that a builder takes the lead back during the cut, as one near the log's leader may after 30 s. After a participant's outage, the lead may pass to the builder that got its confirmation first.
