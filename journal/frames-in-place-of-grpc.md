# Frames in place of gRPC

**Problem.** The ten replicas took 214 of the 489 µs that all nodes spent on a transaction at 20,000 a second, and most of an idle deployment's 1.7 cores.
[An earlier profile](what-a-replica-pays-for.md) showed that they pay for each message and each wake-up, and that tuning had reached its end.

## The roofline

A small call needs one write and one read at each end, and two wake-ups. On warm cores that is about 35 µs in all. An idle group made 410 calls a second, and its five Raft threads took 240 ms of CPU a second, which is
nearly 600 µs a call. In that thread's profile the kernel had only a quarter of the samples, and TLS 3%. The rest was spread over Tokio, h2, hyper, http, tonic and the allocator, with no function above 1%.

So the time is not in any computation. A thread that wakes on these virtual machines finds its caches cold, and pays for every line of code and data that it touches. A gRPC call touches a great many: it builds and
compresses three blocks of headers, opens and closes an HTTP/2 stream, and passes through four tasks. The aim is therefore to touch less for each message, and to wake less often.
