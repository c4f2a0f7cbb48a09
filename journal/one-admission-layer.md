# One admission layer

- **Topic:** Wallets and the public ports
- **Summary:** One layer shares every public port between its clients.

**Problem.** The public ports had four mechanisms, each added for one flood: the ledger's shares and its turns, the rpc node's
queue timeout and workers, and a count of unread replies. A second JSON-RPC path for batches of sends bypassed some of them. None knew one rpc client from
another, and none acted before a body was read. On 0.1.0:

| A client with no token | Cost |
| --- | --- |
| Sends 100 bodies of 32 MiB that stop one byte short | 4.5 GiB on a ledger |
| Holds 2,100 idle connections, with a limit of 2,048 files | The replica exits |
| Posts large batches on 200 connections | Others' sends take 6 to 24 s |
| Cancels 69 HTTP/2 requests with 4 MB replies | The count of unread replies leaks, and others get -32005 |
| Opens 1,024 `logs` subscriptions over 95,000 logs | 7.3 GiB on an rpc node |

All five are one problem: something is used before it is accounted to anybody. So there is now one type, `Budget`, and everything is taken from one.

## Who goes first

| Option | Why not |
| --- | --- |
| A rate limit for each address | A bank sends 20,000 payments from one address, and a balancer sends everybody's. Any rate that lets those through lets a flood through. |
| Round robin between addresses | Behind one address, it does nothing. |
| Round robin between connections | A payment's estimate waits behind one heavy call from each of 200 connections. |
| One queue, keyed at arrival by the client's load and then the connection's | Behind one address, the flood's waiters are part of the newcomer's key, so it still goes last. |
| Order by what is held now | With eight threads, nearly every connection holds nothing. |
| **Two levels, each by recent use, and a reserve for small requests** | Chosen. It is work-conserving, so no default has to guess a rate. |

These were argued, not measured. Use is units times seconds, so one rule serves bytes, calls and threads. A connection's load is rounded to a power of two, so that
equals keep their order of arrival, and so that the ledger's rule of [newest first once the line is stale](backlog-of-resends.md) still has equals to apply to. That rule also replaces the rpc node's
shorter timeout for a standing queue. It would have reversed a payroll's nonces, so a request has only one group of sends in line at a time.

A send that is turned away must first be looked for in the log, since it may be a resend. So the shared layer never answers a send with `busy`: it uses HTTP statuses, which promise nothing, and sends take their budgets inside the method.

## Our own dispatcher

jsonrpsee's server reads a whole body or message before any hook runs, and queues replies by count. It also answers a subscription twice when it is in a batch.
We had already replaced its batches, recoded one of its errors, and bypassed it for sends. We kept its types and dropped the server. A method can now ask for all its calls in a request at once, which is what the second path was for.

soketto's reader allocates the length that a frame announces, so ten bytes cost 16 MiB. We use its handshake and codec under our own loop.

## Replies

The old count rose when a reply was made and fell as the socket took bytes, so a reply that was never written stayed counted. A permit is now owned by the reply's bytes, and
ends however they do. A reply exists before its size is known, so it cannot wait for room: it closes connections that have stopped reading, or is withheld.
Subscriptions can wait, so they take a permit before they render, and render 128 KiB at a time, one subscription to a socket.

## What the floods showed

`cargo test --workspace --test cluster flooding -- --nocapture`, once on a development build and once with `KESTREL_RELEASE` naming 0.1.0:

| Flood | 0.1.0 | Now |
| --- | --- | --- |
| 1,024 subscriptions to logs | The rpc node grew by 8,734 MiB | 75 MiB |
| 20 large stalled bodies and 1,660 small ones | 572 MiB | 162 MiB |
| 2,210 idle connections, with 2,048 descriptors | A wallet's read timed out | Served |
| Batches of 10,000 sends on 100 connections | A wallet got `busy` | Served, and the node grew by 827 MiB |
| 300 cancelled HTTP/2 requests | Another's large reply got -32005 | Served |
| Batches of 2,000 heavy calls | Served, later | Served |

All the floods at once ran beside 1,000 payments a second for 45 s, on a shared 32-core machine that was far too busy to give figures. At a load average of 200, nothing was turned away
and the worst window was 1.65 s over the floor. At 350 to 490, with the floods on threads of their own, it was 28 s over, 91 of 45,019 sends were turned away, and 47 refusals were unexplained; another such run did not finish.
No run had a quiet machine or a control without floods, so how much of that is the floods' doing is open.

## Not done

- The budget counts a send's 300 bytes of JSON, and not the futures and errors that it becomes. That probably explains the 827 MiB above.
- A flood that opens a new connection for every heavy call, from the same address as its victims, looks like many light users.
- One client can take all 256 subscriptions to every transaction.
- A running call is never interrupted, so a light one that misses the reserve waits for one heavy call to end.
