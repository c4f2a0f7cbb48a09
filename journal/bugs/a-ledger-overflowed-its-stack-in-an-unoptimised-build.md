# A ledger replica overflowed its stack in an unoptimised build

- **Topic:** Replicas, disks and clocks

**Found by** the test of a rolling upgrade, whose stand-in for the next release is built with no optimisation.

**How it showed.** The upgraded replica aborted at each start, with `thread 'main' has overflowed its stack`.

**Cause.** A role's future takes about 250 KiB, and such a build copies it at each call and each `select!`. The four frames above the role took 4.4 MiB of the main thread's 8, by their sizes in the disassembly. Small additions to the ledger's start used up the rest.

**Fix.** The role's future is on the heap.

**Test.** `upgrade::rolling`.
