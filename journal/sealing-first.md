# The lead builder seals first

- **Topic:** Builders and provers
- **Summary:** Other nodes let the lead builder seal a large block first.
- **Overturned by:** [layers-and-speculation](layers-and-speculation.md)

**Problem.** With the hold list, 50,000 transactions a second on one 32-core machine waited 0.2 s longer than under release 0.1.0: the worst window's p99
was 17.67, 17.59 and 17.63 s, against 17.45 and 17.37 s (and 19.00 s in a run on a contended host). The builders' and rpc nodes' CPU time had not changed.

**Cause.** Under version 1, the standby builder and the rpc nodes sealed a block when they saw the lead's proposal. Now each seals by itself as soon as
the list has the block's last entry, so four processes hash the same 100,000 transactions at the same instant, and each wants every core. Only the lead's
copy holds up the proof.

**Wrong guess.** We first suspected the extra round trip to Harrowgate before a seal, and rewinds that are no longer cheap. We did not time those apart.

**Options.**

- A lower priority for the other nodes' threads would cost nothing on separate machines. But the lead changes, and an unprivileged process cannot raise
  its priority again. We did not build it.
- Sealing off the executing thread does not help, since the cores are what is short.
- **Chosen:** a node that is not the lead seals a block of 20,000 transactions or more only once a prover's order follows that block in the log, or 500 ms
  of log time have passed. A node that is behind finds the order already there, so this costs no throughput.

**Figures.** Three alternated runs of 24 s each. The host was contended in four of the six, including every run without the change, so this
comparison alone proves little.

| | Seconds that the cores waited for the host | The lead sealed, ms after the cut, median | Worst-window p99 |
| --- | --- | --- | --- |
| Without | 24, 101, 79 | 582, 646, 774 | 18.31, 18.27, 18.61 s |
| With | 3, 51, 2 | 179, 322, 195 | 17.37, 18.26, 17.38 s |

The two quiet runs with the change are 0.2 s better than the two quiet runs in the first paragraph, which were of an earlier commit.

**Cost.** Above 10,000 transactions a second, rpc nodes start each block about 0.2 s later. A standby whose lead dies just at a cut starts to seal up to
0.5 s late. Both are paid on separate machines too, where the wait gains nothing.

**Still open.** In three later alternated runs at the reference load, on a contended host, the p99 until a send is accepted and until an edit is answered was about
four times that of release 0.1.0, and the ledger used 37 to 70% more CPU. This change does not touch blocks that small, and the cause has not been found.
