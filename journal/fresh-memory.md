# Fresh memory

- **Topic:** Execution and state
- **Summary:** Keep memory touched and ready, since fresh pages slowed a run's first blocks.
- **Overturned by:** Touching it ahead: [layers-and-speculation](layers-and-speculation.md)

**Problem.** At a high rate the worst window was nearly always the first. Seals took 400 ms in the first ten blocks and 130 ms later, and a new chain could turn half of its first 10 s away.

Profiles had shown the kernel clearing pages, and that was taken for a small, fixed cost. Measured directly, the first touch of a gibibyte took **3.2 to 4.6 s** on this VM, whose
host takes back free pages. A builder grows by over 2 GiB while its first eight blocks are in flight, and the executing thread paid much of that.

| Option | Outcome |
| --- | --- |
| Touch a fixed amount at start | Argued: no size suits both 80 small verifiers and one large builder, and a restart would wait for it. |
| A thread that allocates, touches and frees | Argued: while it waits for a fault it holds all the memory that is already warm. |
| Start when the load does | Argued: the first block needs it at once. |
| **Allocate and free at once, then ask the kernel to back those addresses** | Kept: `headroom.rs`. `MADV_POPULATE_WRITE` changes no byte, so it is harmless if the memory has been reused. |
| **Keep freed memory for ten minutes, not 30 s** | Kept, and not timed alone. What a start frees is then still there when load comes. |

One run each at 100,000 a second on one machine, with single replicas, both with the ten minutes:

| | The first eight full blocks were proposed after | Their seals took | One rpc node turned away, in 30 s |
| --- | --- | --- | --- |
| Without headroom | 0.8 to 1.2 s | 0.41 to 0.55 s | 61,915 |
| With | 0.2 to 0.4 s | 0.19 to 0.29 s | None |

It relies on the allocator handing out its lowest free memory first. If that changes, the threads waste memory and nothing breaks. On bare metal it should gain little (argued).

**The load generator had the same fault.** Its table for 30 million hashes was reserved early but first touched by the first sends, which stalled it for 0.8 s. That
probably made the worst window of the one five-minute run that held 100,000 a second. It now touches the table before the clock starts.
