# A cheaper expiry

- **Topic:** The chain's rules
- **Summary:** One tree of pointers to senders holds the tombstones, so an expiry takes an eighth of the memory and about half of the time there, and no hashed rule changes.

**Problem.** A stall on a chain with deadlines expires every open payment, and each expiry leaves a [tombstone](tombstones.md). With the provers down for two minutes at 30,000 a second, 1.2 million expired.
Each follower then grew by about 5 GB, and a verifier spent about twice as long on an expiry as on a payment. So a verifier with little CPU to spare [fell further behind](expired-backlogs.md) while it refused a backlog.

**We first thought that the lattice hash was the cost,** and that a fix would therefore need a new version. In a verifier's profile it was about 1%. The time went to copying and dropping the nodes of three persistent maps.
Senders are spread evenly, so nearly every expiry of a block lands in a leaf of its own, and the block copies that leaf. A leaf of tombstones by nonce had 1.2 KB, one by price 1.3 KB, and a node of the senders' hash map about 3 KB.
Each checkpoint also walked every sender twice to find the few floors and standings, which was 4% of the profile.

| Option | Verdict |
| --- | --- |
| Leave no tombstone for an expiry | Argued. A copy that is sent later gets a new time of acceptance, and would run after its wallet was told that it cannot. |
| Keep a block's new tombstones in a flat list until it commits | Argued. Every lookup would search up to a hundred lists in a stall, and a hashed rule reads the counts at once. |
| Keep each sender's tombstones in two trees | Argued. One tombstone would take two leaves of 1 KB. |
| Keep each sender's in a list | Argued. A sender may have 65,536, so each block would copy 4 MB for it, and finding the cheapest would walk them all. |
| **One tree from senders to pointers. A sender has a list of up to 32, and two trees past that.** | Chosen. A leaf has about 500 bytes, and a diff skips every sender that two blocks share. |

The order of iteration is the same, so checkpoints and digests keep their bytes.

## Figures

The structure alone, compiled with optimizations, with the lookups that a refusal and a payment make, and 20 blocks in flight. Each row is two alternated runs on a busy shared machine, in CPU time.

| Tombstones | | Adding one | Removing it | Memory for each |
| --- | --- | --- | --- | --- |
| 1,200,000, of as many senders | Before | 6.9 and 6.1 µs | 11.0 and 10.2 µs | 4,883 bytes |
| | **After** | 4.2 and 3.6 µs | 5.0 and 4.8 µs | 612 bytes |
| 200,000, of 1,000 senders | Before | 4.9 and 5.4 µs | 5.6 and 6.3 µs | 1,028 bytes |
| | **After** | 3.9 and 3.0 µs | 4.4 and 2.9 µs | 787 bytes |

On real processes, in test builds that ran side by side, 200,000 payments expired at 10,000 a second. The verifier's peak fell from 1,191 to 703 MiB, the builder's from 1,262 to 761, and the rpc node's from 1,815 to 1,185.
**Their CPU time over the whole run did not change:** the verifier had 30.5 s before and 31.5 s after. The second run happened to lose 16 blocks and the first 9, and a test build does not optimize these maps.

The same profile showed a cost in the rpc node alone. For the operator's page it counted the refusals of every block in flight, each under a lock, whenever a block came. In that stall this took 23% of its CPU. It now subtracts.

## What is left

An expiry is not shown to be cheaper than a payment. It is decoded twice, reads its account outside the waves that prefetch for payments, and may be executed again after a miss. And the payment that later spends the nonce pays to remove the tombstone.
