# What a send costs, and what it could

- **Topic:** Wallets and the public ports
- **Summary:** The roofline of a send and of the generator, cheaper recovery, and several generators.

**Problem.** One 32-core machine at 150,000 transactions a second has about 200 µs of CPU for each, over all processes and the generator. The reference mix also asks for 1.7 statuses for each.

## The roofline

The floors are argued, for one hardware thread of a busy Zen 5 core. The measured column is `perf` on an rpc node's request threads at 40,000 a second, before these changes, on an 8-core virtual machine that is about half as fast.

| Step, for one send and its queries | What bounds it | Floor, µs | Measured, µs |
| --- | --- | --- | --- |
| Recovering the sender | 23,000 vector operations | 4 | 11 |
| Three hashes, and two when the record comes back in the feed | Eight to a permutation | 0.6 | 2.9 |
| JSON and hex | One pass over 1 KB | 0.5 | 2.5 |
| Nonce, funds and copies | About 8 cache misses | 1 | 3.5 |
| Copies and allocation | | 0.5 | 5 |
| Compression | 100 bytes | 0.1 | 0.3 |
| HTTP, TLS and the kernel | A request for every 80 sends | 1 | 4 |
| All, with the rest | | 8 | 39 |

## What was changed

| Change | Gain by itself |
| --- | --- |
| Recovery, as below | 7.2 to 4.3 µs for a signature in batches of 64, and 8.6 to 5.8 in batches of 8, on a busy 32-core machine |
| Hashes in lanes, and each only once | From the profile: 2.9 to 1.4 µs, of which 1.0 was then still the feed's |
| A batch is parsed in one pass, and a hex parameter in none | The scan of strings fell from 0.8 to 0.3 µs |
| A few sends at an idle node are checked in place | Not timed alone |
| The generator signs a batch at a time, with no division | Not timed alone. Its hashes and signing were 2 of its 17 µs. |

**The whole gained much less than its parts.** Two clusters ran side by side on that machine at 15,000 a second each, before and after. The request threads took 0.80 and 0.76 of a core, and the generator
0.31 and 0.29. In separate runs at 30,000 they took 1.02 and 1.16, while the log and the ledger, too, took a fifth to a third more in the second. Between the two builds, a status query had come to check its record against the state,
which the thread for arrivals used to do. At these rates a request also holds only 30 to 60 sends, so waking threads is a large share. The request threads are still several times their floor.

**Recovery** was already in lanes, and we guessed that it waited on chains of carries. But a busy core's other thread fills those gaps, so only the count of operations matters. Counted from the formulas, three things took it from about 31,000 to 23,000.

- Formulas add up products before they carry, and carry once. A doubling went from 740 operations for eight signatures to 575.
- The 16 multiples of each signature's point are brought to one `z`, which needs no inversion. Every addition is then the mixed kind: 925 operations instead of 1,535.
- The scalars lost two long divisions and most of their conversions. The library still checks each key against the curve.

The lanes and the library agreed on 500,000 arbitrary and 500,000 steered signatures afterwards.

| Not built | Why (argued) |
| --- | --- |
| Affine points, with one inversion for a batch at each step | Doublings get dearer, and the inversion pays only past several hundred signatures. |
| A table of the generator's multiples for every window | 2 MB of cache misses, to save 2%. |
| Answering a resend from its hash alone | A resend goes to another node, which must recover the sender anyway, since the record that it has read may be forged. |

## Overload was the real limit

One rpc node, with a whole small cluster on the same 8 cores, was offered 60,000 a second for 35 s. Wallets resend after 1 s, so a node that is slow gets every send twice.

| | Finalized a second | Accept, p99 | The sends in doubt afterwards |
| --- | --- | --- | --- |
| Before | 43,200 | 34 s | Could not be asked about in 30 s, which fails the run |
| A group is turned away on one check, on threads of its own | 38,100 | 28 s | The same |
| Statuses are searched 64 to a worker, with others' changes to the open transactions | 49,000 | 9 s | Answered |

Each is one run, and the machine's speed varied by a fifth, so the second row shows nothing either way. We kept it because `busy` had cost a recovery and two lookups of the state for each send, on threads that yield to other work, which is more than accepting.

## The generator

It took 17 µs for a transaction on that machine, 5 of them on its one thread with the state. Its history takes about 330 bytes for each, counted from the types. So 400,000 a second for five minutes is 40 GB, 255 MB/s of requests, and more than that thread can do.

| Option | Verdict |
| --- | --- |
| Pack the history, and check as it goes | It cures the memory, but neither the thread nor the network. |
| One owner of the state, with other machines that sign and post | Every check survives, and so does the one thread. It also needs a protocol. |
| **Generators with their own wallets and banks** | Chosen. They share only a start time. Each takes the others' legs from Harrowgate's commits, so the totals still reconcile. |

## What is left

A query about a record from another node recovers its sender too, so with many rpc nodes the queries cost about as many recoveries as the sends. Cache misses in the table of open transactions, and fresh pages, are each about 2 µs.
