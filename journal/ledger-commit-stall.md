# Keeping a large commit out of banks' way

- **Topic:** Legs and the hold list
- **Summary:** Keep the work of a large commit out of the way of banks' edits.
- **Overturned by:** That a commit is written in its own entry: [a-commit-of-64000-legs](a-commit-of-64000-legs.md)

**Problem.** An edit should be answered within 25 ms at p99, while a block of 8,000 legs commits every 2 s. The commit
is one Raft entry, and edits queue behind it. A stall of 20 ms is 1% of the time, so that is about the budget.

**Argued before any measurement.**

- Signatures, the Merkle proof and the fold (two Keccak hashes a leg) run once, on the replica that received the
  submission and beside the machine. Replicas do not lie, so the others trust that. The machine checks that the parent
  is still the head, and checks confirmations again only if the confirmers changed meanwhile.
- Denials are signed outside the machine too, by the replica that was asked.
- Updates are stored 64 to a row, so a leg's two updates cost no row of their own.
- Spreading one commit's legs over several entries would remove the stall. It was rejected: a bank's edit could then
  see half a block.

**Measured** with `cargo run --release -p kestrel-ledger --example ledger_load -- 200000 12000 8000 24`: three replicas and the
client in one process, 200,000 allocations, 12,000 edits/s. The runs used the dev profile at `opt-level=3`, alternately,
on a 32-core machine whose load average was 45 to 67 from other work. **The waits are mostly that noise.**

| Version | Submit to reply, p50 | Edits, p50 | Edits, p99 | CPU, whole run |
| --- | --- | --- | --- | --- |
| A row written for each hold, settlement and ended allocation as it happens | 90, 124 ms | 9, 26 ms | 85, 232 ms | 100, 81 s |
| Holds in pages of 64, written at checkpoints; other rows saved 256 a command | 78, 83 ms | 15, 12 ms | 74, 271 ms | 91, 91 s |

In the second version, applying the 8,000 legs took 14 ms at best and about 28 ms in the median, over 48 applies. The
first was not timed that way. The second also stopped each write from taking the machine's lock to look up its token.

The second version was kept because commits were quicker in both pairs. These runs show no difference in edits' p99
or in CPU, and they do not show the 25 ms target being met. A profile of the first version was flat: allocation,
context switches and `memcmp` led, with 5 to 10% each, and no ledger function had more than 3%.

**Measured under `kestrel bench`**, once, with a release build at a load average of about 200: five replicas, 1,000,000
allocations, 11,476 edits/s and 750 legs/s for 25 s. Every promise held and both ledgers reconciled. The five replicas
used 84 CPU-seconds and 7.0 GiB at peak between them. Edits were answered in 0.9 s at p50 and 7.8 s at p99, which says
little on a machine that busy. Edits that waited for holds were seen complete after up to 28 s, though finality took 8.6 s
at most. The guess is that the bench's reading of updates fell behind, since some of those reads failed; that was not confirmed.

A wait cannot pass the hold's length in ledger time: a waiting edit bars every renewal, each command first ends lapsed holds, and an idle
leader sends one within 80 ms. The property test asserts that after each step. The bench times a wait by when it *read* the update, so
one of 65 s, seen on an overloaded machine, must include its own lag or the ledger's wait for a quorum. At 25,000 edits/s, 1,264
waits took 6.0 s at most by the updates' own times, where the bench saw 6.4 s and finality took 6.1 s. One busier run showed 13 s against a finality
of 6.8 s, but its updates' times were not read, so the lag is still inferred and not observed.

**The machine alone**, with `examples/commit.rs`: 8,000 legs over 200,000 allocations, with 64,000 more held. Dev profile at `opt-level=3`, two pairs side
by side at a load average near 25. A third of the time was cache misses, in finding each leg's hold three times and its allocation once. A
quarter was page faults, which the example's tables in memory exaggerate.

| Decode and apply | Least | Median |
| --- | --- | --- |
| Before | 15.3, 12.5 ms | 19.0, 16.8 ms |
| Each hold looked for just after the last, and 64 legs read ahead | 9.2, 8.3 ms | 17.6, 13.4 ms |

A checkpoint also waits now until the commit's rows are saved, since one that fell just after it wrote them all at once.

On a cluster with 12,000 edits/s and 4,000 legs/s, on that machine and one disk, edits then took 14 ms at p50 and 280 ms at p99. 1.6% of entries
took over 10 ms to apply and 0.3% over 25 ms, so applying does not explain that tail, and other work was running. **The target is still not shown to be met.**

**Not tried.** Storing the submission's bytes as they arrived, in place of encoding them again inside the commit; naming held legs by
serial, so that the entry is small.
