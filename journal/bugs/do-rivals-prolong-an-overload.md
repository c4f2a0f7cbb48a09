# Do competing builders prolong an overload?

- **Topic:** Wallets

**Found by** a model that [cut off a site](../a-nation-on-many-machines.md) under a high load, and saw builders compete until the load fell.

**The experiment.** In the builder's simulation, each builder may execute 102,400 records a second, and is offered 80,000. Banks revoke allocations under the legs, so slower calls are more often wrong. Load is shed while 800 ms of it wait.
Each builder's link goes from 20 ms to 70 ms for 20 s, and back. A lone builder is the control. These are the shares of the load that were taken in each 10 s, over four seeds:

| Builders | Slow | Still slow | Healed | 10 s later |
| --- | --- | --- | --- | --- |
| One | 0.86 to 0.93 | 0.74 to 0.85 | 0.99 to 1 | 1 |
| Three | 0.85 to 0.89 | 0.77 to 0.83 | 0.99 to 1 | 1 |

**The result.** They do not prolong it here. Standbys joined in on every seed, and made no call once the links had healed. A lone builder was overloaded too, and recovered no sooner.
While the overload lasted, rivals cost about 2% of the load, and on one seed at 65,000 a second about 5%. So we changed nothing.

We had guessed that a standby which says that it has caught up would end banks' wait too early, and so keep predictions wrong. If so, that is within those few percent.
The simulation charges Harrowgate nothing for a rival's calls, and the run on many machines was not repeated.

**Test.** `builders_compete_only_while_the_lead_is_past_its_capacity`.
