# One record of who is heavy

- **Topic:** Testing
- **Summary:** Each client and connection has one record, with a score for each of four resources. The budgets stay apart.

**Problem.** A model that read the code counted 25 budgets, and five places that each judged who was heavy: every budget's accounts, the lane, the door, the port's ranking, and the gate's record of a connection. Each had its own table, its own fading and its own way to forget.
It proposed one score for each caller, four resources in place of the budgets, and one table of what each method costs.

## What was built

A client and a connection each have one `Usage`. A node has one table of its clients', which its port and its sessions with fronts share. A budget keeps an account only while a caller holds or waits, so it has nothing to sweep.
The lane, the door and the port lost their tables. The ranking stays, since it counts open connections and remembers nothing.

## What was not, and why

These were argued, and not measured.

| Proposal | Why not |
| --- | --- |
| One number for all resources | A line serves the lowest score first. That is fair because whoever waits in it sees their score fall below the others'. A bank's score from its sends would not fall while it waited for a thread, so a flood of reads from many addresses, each with a small score, could starve it for good. So there is a score for each of four resources. |
| Four pools in place of the budgets | A request holds its body's bytes while it waits for its result's. In one pool, requests that had all got the first could wait for ever for the second. Separate pools also keep a flood of reads from taking the bytes that a send needs. So the pools stay, and each names its resource. |
| Take a method's whole cost at its start | Whether a read needs the disk, the archive or much of it shows only while it runs. Reserving the worst would let 3 reads run where 64 do. |

## What changed in behaviour

- Heavy use of one budget now puts a caller behind in the others of that resource, and so does a wait in vain.
- A client that calls an rpc node both directly and through fronts still has one score.
- A hold counts for no longer than the score's memory. A subscription that ended after an hour would otherwise have made its connection heavy for a minute.
- The turnstile could no longer be a budget. It keeps a place until its group is full, which at an idle node takes minutes, and that would have counted as use.

The gate's simulations and the floods of `cluster::flooding` pass with no change to their limits.

## A second look

We looked again for pools to merge, and merged none. `streams`, `requests`, `calls`, `parameters`, `results` and `replies` are taken in that order, each while the one before is held, so no two of them can be one pool.
`pages`, `replies` and `fronts_replies` could be, since none waits. That would remove two names and no code, and let a flood of replies close a monitor's connection.

What the many budgets cost was a lock and an account in each, for every request. [A small request now takes neither](a-request-for-a-few-microseconds.md).
