# A backlog of resends that never drained

- **Topic:** Wallets and the public ports
- **Summary:** Banks take turns, and the newest request goes first once the line is stale.
- **Overturned by:** Now part of [one-admission-layer](one-admission-layer.md)

**Problem.** In a 30-minute run of random faults on a saturated host, Harrowgate had no quorum for about 30 s. Banks then had
100,000 edits waiting, and over the next six minutes, with no further fault, that grew to 830,000. Blocks kept committing.

**Reproduced** with `workloads/faults/harrowgate-frozen.toml`, the whole cluster pinned to two cores of a busy machine.

**Cause** (argued from the code, and consistent with the runs). A bank sends up to twelve batches of 1,000 calls a second, sends a
call again after 1 s, and hangs up after 10 s. A replica started every batch at once, up to 32,768 calls for each of 40 banks, and
a batch is answered only when its last call is. So all batches advanced together, and none finished in 10 s. The replicas were
fully busy, and nearly nothing that they did was heard. Each party's share bounded one bank against another, but nothing bounded their sum.

| Change | Why |
| --- | --- |
| A request starts whole or not at all, while under 2,048 writes run on the replica | Whatever starts is answered soon. It also bounds what a hold or a commit finds ahead of it in the Raft log. |
| Banks take turns, and each may always have 32 writes running | A quiet bank does not wait for forty backlogs. |
| A line older than 250 ms is served newest first | First-come would serve each request just as its caller gave up. |
| A write whose caller has hung up is left out of its entry | |
| The replica that receives a write looks up its command ID first | A resend of one that is done costs one read there, and no Raft entry. |
| The public port has threads of its own | Builders' calls were in one run queue with the parsing of banks' batches. |

One run each, at a load average of 80 to 130:

| Edits waiting at | 50 s (the ledger wakes) | 60 s | 70 s | 80 s | 110 s | 40 s after the load |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 85,512 | 92,946 | 100,489 | 106,699 | 124,704 | 104,349 |
| With the changes | 85,629 | 64,452 | 11,274 | 470 | 733 | 0 |

The replicas' CPU fell from 147 to 77 s and their peak memory from 6.3 to 2.9 GiB, though they answered 274,000 edits against 144,000.
A block's median wait from proof to commit fell from 5.2 to 0.45 s. The changes were not measured apart. The bench's banks are unchanged.

**Not built.**

- *Refusing at once when full.* These banks send a refused call again at once, so each refusal buys another request to parse.
  A request that waits costs only its memory.
- *Joining a resend to its copy in the line.* A waiting request has been split into calls and no more, and a resend usually goes to another
  replica. By its turn the first copy has been done, which makes it a read, or never will be.

**Limit.** A request keeps its turn until all its calls are answered, slow reads included. One bank cannot fill a replica that way, but two can, and
other banks are then held to 32 writes at a time there.
