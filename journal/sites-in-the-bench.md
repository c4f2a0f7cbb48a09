# Sites in the bench, and what a lost one costs

- **Topic:** Testing
- **Summary:** The bench plays sites and their faults, and measures what a lost one costs.

## The problem

A workload could make one process's link slow, but not say where nodes are. So the cost of distance, and of losing a region, was known only from outside scripts that rewrote a devnet's topology. They ran at 300 transactions a second, with 3 participants.

## The design

`[sites]` gives a count and one round trip. The devnet deals its notional hosts out to the sites, so the topology says what the links do, and nodes that prefer their own site behave as they would when deployed.
Each round of verifiers starts one site further on. Otherwise, with 3 participants at 3 sites, both verifiers of each would have shared a site, and losing it would have stopped the chain.

The distance is the existing slow link, with the node's own site excepted. Both ends delay both directions, so each adds a quarter of the round trip. It is applied before the setup.
The older `distant-sites` workload applies it at time 0, and has to discard its first 30 s while the nodes adapt.

A matrix of round trips would be more real, but needs a new kind of fault, and no target asks for it yet.

## The baseline

`kestrel bench workloads/faults/site-lost.toml --builders 3 --rpcs 3` ran once, in release, on 16 hardware threads of an AMD EPYC machine. It plays the reference load, with 40 participants at three sites 80 ms apart. Nothing had been done about distance yet.

| Phase | Worst window's p99, above the floor | Target |
| --- | --- | --- |
| Before any fault, though its last blocks were in flight at the first | 1.3 s | 0.5 s |
| The site of the log's leader is killed for 25 s | 1.2 s | 1.5 s |
| It is frozen | 2.2 s | 1.5 s |
| It is cut off | 2.8 s | 1.5 s |

No block was discarded, and nobody was turned away. At the median, a payment took 229 ms to be accepted, 320 ms from its cut to its seal, 177 ms over the proof's own time, and 187 ms to be confirmed and committed.
The run did not put every leader at the site that was lost, so the worst case may be worse.
