# Hold, rebuild or budget

- **Topic:** Legs and the hold list
- **Summary:** Hold each leg, instead of rebuilding blocks or capping the legs in flight.
- **Overturned by:** That the other two stay: [one-home-for-the-holds](one-home-for-the-holds.md)

**Problem.** A block commits only if every one of its legs still can, and banks edit allocations during the 15 s that its proof
takes. One broken leg loses the block and every block built on it. A model said that this livelocks at Harrowgate's load, so we
built all three policies and ran them. [Performance](figures-of-releases-0-2-and-0-3.md#leg-policy) has the table and the plot.

**Rebuild** fails much sooner than the reference load. At 30 edits a second, a hundredth of it, just ten overtaken legs cost 43
discarded blocks and doubled the median wait to 31 s. Each loss restarts the whole pipeline, and the block that replaces it takes
in the backlog, so it has more legs and is more likely to be hit. At 300 the chain committed nothing for 76 s.
At 3,000 it discarded 207 blocks and committed none until the edits stopped: the livelock, as the model said.

**Budget** keeps the chain moving by giving up its purpose. Eight legs in flight for 17 s each is about half a leg a second,
and wallets ask for 120. It settled 64 of 14,000. A larger budget moves it towards `rebuild` (argued; only 8 was run).
It is not even safe: at 3,000 edits a second, some of its few legs were hit, and it stalled twice for a proof time.

**Hold** settled the same legs at every edit rate and discarded no block. Banks pay, but seldom: at 300 edits a second, 73 of about
36,000 edits waited, for 9 s on average and never much more than the floor.

**Wrong guess.** From the chance that a block is hit, we expected `rebuild` to be usable at 30 edits a second: nine blocks in ten
survive. That left out the blocks behind the tenth, and the growth of its replacement.

**A measurement that failed.** The first runs at 3,000 edits a second were three clusters at once on an overloaded host. Edits
were answered up to 100 s late under every policy, so they showed the host and not the policy. They were run again, one at a time.

**Chosen.** `hold`. The other two remain behind `--leg-policy`, so the comparison can be repeated.
