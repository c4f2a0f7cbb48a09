# What the fixes of recoveries cost the main job

- **Topic:** Measurements
- **Summary:** At 50,000 a second, recording each call's effects and the other fixes up to `a42433f0` cost nothing that three runs could show.

Several fixes touch the path of every payment. An rpc node [records each included transaction's result](a-recovery-refuses-what-it-cannot-prove.md), it counts its open transactions by chunk, and a follower asks Harrowgate while its feed looks old.

We ran `scripts/highest_rate.py --seconds 40 50000` on the builds from before and after, in turn, on a 32-core machine that did nothing else.

| Build | Wait over the floor | An rpc node's µs a send | Cores in use | The whole run |
| --- | --- | --- | --- | --- |
| `d4158e02` | 0.15, 0.15 and 0.13 s | 91, 90 and 88 | 16.7, 16.4 and 16.0 | 85, 84 and 84 s |
| `a42433f0` | 0.11, 0.14 and 0.13 s | 82, 90 and 90 | 14.9, 16.3 and 16.5 | 84, 83 and 111 s |

Every run held the rate and passed its checks. The load has no calls of other contracts, for which a record takes 32 bytes more each.

**One thing is unexplained.** The last run took 27 s longer outside its load, and made 13 more blocks, so the chain was running meanwhile. We kept no log that says whether the set-up or the closing checks waited.
