# Front nodes

- **Topic:** Wallets and the public ports
- **Summary:** A front asks rpc nodes self-contained questions over one session each, so that failing over is asking again.

**Problem.** Every rpc node executes the whole chain, so more room for wallets meant more copies of that work. A prototype had measured the split at 1,500 payments a second: 94 µs of CPU a payment for following, and 349 for clients.
At 30,000 a second, 510,000 wallets wait at once, which is over 30 nodes' worth of connections. [The rpc node had been split](splitting-the-rpc-node.md) so that a network could go between its halves.

## What was considered

Only the chosen options were built. The figures for the others are the prototype's.

| Option | Verdict |
| --- | --- |
| A front follows a stream of results, and answers by itself | It would pay about 7.6 µs for every transaction of the chain, asked about or not, and need a digest in the manifest. |
| Each rpc node indexes a part of the hashes | Indexing costs 0.22 µs, and unpacking the log to find one's part 0.8. |
| A plain HTTP proxy | The rpc nodes would still check signatures and hold every waiting call. |
| A call between nodes for each batch | A lone call costs each end 35 to 71 µs, and a batch is as slow as its slowest read. |
| **One open session, with numbered questions answered in any order** | Chosen. Messages carry whatever is waiting, and a client that hangs up ends only its own question. |

## What the design had to solve

**A rejection must be confirmed at one node.** It was three questions: settle the log, say how far you have read, and look for a copy. With a failover between the last two, a copy could lie where neither node had looked.
So they became one step of the judge, and no step relies on which node answered the one before. Failing over is then only asking again.

**Allowances, filters and long results all keep something at the rpc node.** One rule serves them: a question stays open until the front ends it. A filter's cursor moves only when the front says that the reply has left.
If the session ends first, nobody knows whether the client has those logs, so the filter ends.

**Fair shares.** Each question names its client and connection, and the rpc node's budgets treat those as its own. Otherwise a front would have been one client with half of the workers.

## Wrong guesses

- We took reads to be safe because each rpc node checks Harrowgate's head. But a node also promises never to take back a block that it has shown, even in a reply marked stale, and in an outage a front can move between nodes with different heads.
  Reading the independent check showed this. A front now refuses a stale answer from below the highest head that it has shown, and opens its port only after one checked head.
- We ran the rpc node's 214 tests through a front, once. Most of the two dozen failures expected an error from a node that was cut off, where the front had moved to a healthy one, or expected a change to show in under the 50 ms between a front's polls.
  One led to a real fault: an rpc node killed between a filter's reply and the front's word would have repeated logs after its restart. A filter's file is now set aside while changes are on their way.
- Subscriptions first ended with their rpc node, so one restart closed sockets at every front. Those that follow blocks now resume at another node.
- A model that tested fronts found that after a forced recovery a front kept the undone head, 111 while the chain was at 22, and so held no call. The head was the highest ever heard. It is now the highest of the open sessions.
- We expected fronts to lower the CPU of a payment, through batches. They only move it: 874 µs at the rpc nodes alone became 565 there and 455 at four fronts, in one run each.
  Both runs had [needless forecasts](bugs/fills-forecast-for-nothing.md). A front's profile is flat. The kernel has 27%, nearly half of that in switching and waking threads, the allocator about 8%, and no function of ours over 1.2%.
  A front on one core takes 43 µs for a call, and one with eight threads over 100 for each of a payment's four. The calls and the HTTP versions differ, but that suggests a runtime for each core as the next thing to try.

[The figures](../docs/performance.md#front-nodes) for connections and for scaling are in the manual.
