# Keeping old protocol versions out of today's rules

- **Topic:** The chain's rules
- **Summary:** Version 1 runs apart, later changes are named flags, and seeded traffic pins old blocks.

**Problem.** A model that reviewed release 0.3.0 counted about 60 checks for protocol version 1 in ten files, and about 30 for version 2. Version 1 has no hold list, tombstones or deferral,
so each new rule had to be read against a protocol that shares almost nothing with it.

| Option | Verdict |
| --- | --- |
| Delete version 1, as the review proposed | Chains that began under it must still derive and audit from block 0. |
| One execution for each version | Versions 2 and 3 differ in six small rules, and would be near copies. |
| **A short execution of its own for version 1, and a named flag for each later difference** | Chosen. |

Version 1 only ever derives committed blocks now, so its execution never pauses or rewinds, and takes 232 lines. Today's code asks for a `Fork` by name, and compares no version numbers.
The change added 335 lines in all.

**Pinning.** Each release's recorded chain is short and has no outage, so a rule could leak into an old version unnoticed. `old_versions` in the chain's tests therefore plays twelve seeds of traffic
under versions 1 to 3, with outages, full blocks and price floors. It compares the heads with hashes that were recorded by running the same file on release 0.3.0.
