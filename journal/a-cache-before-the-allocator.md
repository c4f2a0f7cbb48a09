# A cache before the allocator

- **Topic:** Execution and state
- **Summary:** Each thread reuses its last small blocks. jemalloc and snmalloc were no faster.

**Problem.** The allocator took a tenth of every role in a profile of release 0.3.0. Its hottest function was the seven instructions that pop a free list, so the time was cache misses. mimalloc reuses a freed block
only once the page's older free blocks are used up, and in a large heap those are cold. So even a buffer that lives for a microsecond starts with a miss.

**Method.** One binary chose its allocator from the environment. Small clusters (one of each role, 400,000 wallets, 4,000 to 6,000 transactions a second) ran side by side on four cores of a busy VM, so that they shared
the same noise. The figure is the CPU time of all nodes beside mimalloc's in the same round. The other libraries had their defaults.

| Option | CPU | Peak memory | |
| --- | --- | --- | --- |
| snmalloc (crate 0.7.6) | + 7%, one round | + 3% | |
| jemalloc | − 1%, + 6% | **− 28%, − 30%** | Not kept, but see below |
| **mimalloc, behind each thread's last eight blocks of each size up to 1 KiB** | − 3.3%, + 4.6%, − 3.6%, − 4.0% | The same | Kept |

The one round in which the cache lost had three clusters starting at once, and every role of the last one was dearer, the generator included. The last two rounds swapped their order.

The cache is about 60 lines, and needs no header or lookup, because Rust passes the size when it frees. It holds at most 260 KiB for a thread, and gives that back when the thread ends. It does not help
the trie's nodes, which live long and are freed by another thread.

**For memory, jemalloc deserves a real trial.** These runs were short and small, so much of its gain may be mimalloc's 30 s wait before it gives memory back, which [was chosen](fresh-memory.md) to spare page faults.
