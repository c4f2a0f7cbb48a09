# Frames in place of gRPC

- **Topic:** Replication
- **Summary:** Calls between nodes are frames on one stream, since a gRPC call touched far more code than its work.

**Problem.** The ten replicas took 214 of the 489 µs that all nodes spent on a transaction at 20,000 a second, and most of an idle deployment's 1.7 cores.
[An earlier profile](what-a-replica-pays-for.md) showed that they pay for each message and each wake-up, and that tuning had reached its end.

## The roofline

A small call needs one write and one read at each end, and two wake-ups. On warm cores that is about 35 µs in all. An idle group made 410 calls a second, and its five Raft threads took 240 ms of CPU a second, which is
nearly 600 µs a call. In that thread's profile the kernel had only a quarter of the samples, and TLS 3%. The rest was spread over Tokio, h2, hyper, http, tonic and the allocator, with no function above 1%.

So the time is not in any computation. A thread that wakes on these virtual machines finds its caches cold, and pays for every line of code and data that it touches. A gRPC call touches a great many: it builds and
compresses three blocks of headers, opens and closes an HTTP/2 stream, and passes through four tasks. The aim is therefore to touch less for each message, and to wake less often.

## The choice

| Option | For | Against |
| --- | --- | --- |
| One gRPC stream for each peer, with small calls inside it | It leaves other traffic alone. | Each message still passes through HTTP/2's tasks, and there would be two ways to make a call, each with its own errors and time limits. |
| A second protocol only between replicas | The same | The same two ways. Appends, holds and feeds would gain nothing. |
| **Frames for every call** | One mechanism, behind the same `Peer` and `Net` | Flow control and pings become our code. |

Only the last was built. We used little of gRPC anyway: messages were not protobuf, errors travelled in a status's details, and receipts were bytes smuggled ahead of a reply. Each of those is now a kind of frame.

A frame is a kind, a call's number, a length and up to 64 KiB. A caller puts its frames straight into the connection's buffer, and one task writes whatever has gathered. So the probes, appends and replies that are due together leave in one write.
The bounds are those that HTTP/2 had: a window of 8 MiB for each call, and 8,192 calls on a connection. There is no longer a window for the whole connection. That bounded little, since a message that was being put together did not count against it.

The tests of calls, transfers on capped links, relays and Raft's faults passed unchanged. Only the two tests that speak HTTP/2 as an earlier release were rewritten. Such a node is still refused and named, but it can no longer be told why, and its exact version is unknown.

## What it gains

The reference deployment ran once on each build, on an idle 32-core AMD EPYC without AVX-512, with its data on one disk. Cells are ms of CPU a second, summed over a role. The newer build also has the first half of [the changes to waking](sharing-wake-ups.md), and no linger.
A run with only the frames failed through a mistake in its script. But those other changes moved idle CPU by under a tenth, so most of the idle gain is the frames'.

| | Ledgers | Their Raft threads | Logs | Their Raft threads | Rpc | Builders | Verifiers | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Loaded, gRPC | 2,475 | 917 | 1,086 | 429 | 807 | 317 | 3,109 | 7,835 |
| Loaded, frames | 1,905 | 565 | 895 | 303 | 731 | 255 | 3,035 | 6,852 |
| Idle, gRPC | 571 | 276 | 429 | 227 | 42 | 89 | 439 | 1,611 |
| Idle, frames | 365 | 152 | 259 | 126 | 38 | 53 | 364 | 1,108 |

**We had hoped to halve the replicas, and got a fifth when loaded and two fifths when idle.** A thread that only syncs a file takes 45 µs for each switch there, and one that only looks at a file's date takes 40. So about half of what is left is the price of waking at all, whatever the thread then does.
