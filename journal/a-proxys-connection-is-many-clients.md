# A proxy's connection is many clients

- **Topic:** Wallets and the public ports
- **Summary:** The port resets streams and keeps an account for each client of a proxy, and HAProxy speaks HTTP/1.1 to it.

The manual advised a proxy that speaks HTTP/2, and promised that a client waits only behind itself. A model that tried public bug reports against release 0.5.0, with HAProxy 2.6.12, showed that the two did not go together.

| One client, or a default | What the others got | Cause |
| --- | --- | --- |
| Gave up on 30 reads while the node paused for 0.6 s | 60 of 60 held receipts got HTTP 502. | h2 ends a connection once 20 requests were cancelled before the server took them. |
| Left its 256 MiB of replies unread | 40 of 40 lost theirs, in three runs of four. | The node made room by closing the connection. |
| Uploaded twelve batches of 12 MiB | Four got HTTP 408, in each of three runs. | Four bodies that waited for room filled the connection's window. |
| HAProxy shared no connection | 1,311 and 1,350 of 2,600 waiting wallets got 502 or 503. | Each HTTP/2 connection counted as eight. |
| HAProxy checked with `OPTIONS` | Every node was marked down. | `/ready` answered 405. |
| Left 240,000 small replies unread | The node grew by 642 MiB, and closed nothing. | Each reply counted 40 bytes, and its stream kept 2.8 KB. |

## Resetting one stream

| Option | Why it lost, or won |
| --- | --- |
| Keep hyper, and give it a body that can be emptied | That frees the memory, but hyper does not poll a body while it waits for the window. So no reset is sent, and the stream lingers. |
| Keep hyper, and abort the stream's task | hyper's task ends once h2 has the last piece, which may then stay unread for ever. |
| An account for each stream | Every reserve is per connection, so one connection would get 200 times each. |
| **Drive h2 directly, with an account for each client of a trusted proxy** | Chosen. The budgets did not change at all: a *lane* is an ordinary `Connection`, whose eviction resets streams. |

The first three were judged from hyper's source, and not built. A stream's task now lives until the socket has taken its reply, which costs one more wake-up for each request. That cost was not measured by itself.
A reply of over 64 KiB goes to h2 as copies, since h2 cannot take back a frame that it has begun, and a slice would keep the whole reply.

A peer that is not trusted is one client, but it may be a proxy that nobody has listed. So it too loses only its unread replies, and is closed once its other calls have ended.
Closing matters there, because h2 keeps the memory of a connection's busiest moment: a client that read all 240,000 replies still left 448 MiB.

## The other limits

- **Cancelled requests.** Raising h2's limit alone would only move the cliff, and without one the backlog has no bound: each `poll_accept` reads all that it can, and returns one request. So the reader stops after 16 KiB until every request in those has been taken, and the limit is off.
- **The window** is now the sum of the streams' windows, 25 MiB, so no body can take another's. What that lets in is counted, for each body that has yet to be read.
- **Places.** A connection takes one more of the port's places for each 25 streams. The first design was a weight that grew. But growth on a full port would have closed other clients' connections in use, so anybody could have opened light connections and then made them heavy. Each further place is therefore asked for as a new connection is, and a refusal costs one request a 429. That also removed weights from the ranking.

## HAProxy itself

The plan was to ship `proto h2` with `http-reuse always`. A test overturned that. Four replies of 12 MiB were left unread by one client, and 20 other wallets then asked for the chain's ID.

| HAProxy 2.6.12 to the nodes | Answered within 5 s |
| --- | --- |
| HTTP/2, shared | 0 of 20 |
| HTTP/1.1, shared | 20 of 20 |

The node serves the same case when its peer keeps reading the connection, so the stall is taken to be HAProxy's, which stops reading for all streams when one's buffer is full. The shipped configuration speaks HTTP/1.1. Later versions of HAProxy were not tried.

Three more things were found only by running it:

- `on-marked-down shutdown-sessions` is what ends the calls at a frozen node, but a 503 marks a node down too, which would cut off every drain. Only a 404 means "finish your calls", hence `/ready?unready=404`.
- `check-proto h1` in `default-server` is ignored for a server with `proto h2`. Its check then times out after `inter`, 250 ms, whatever `timeout check` says. The test passed all the same, and only its speed gave that away.
- A WebSocket through `proto h2` gets 502 unless the server has `ws h1`. The node has no extended `CONNECT`.

## Rolling restarts

Each turn drained an rpc node, a log replica and a ledger replica together, after `ok-to-stop`. Real viem paid up to 60 times a second, each time on a new TLS connection from its wallet's own address, with its retries turned off.
This was a test build on four busy cores, with 1 s proofs, a notice of 3 s and a check timeout of 30 s.

| To the nodes | Restarts | Payments | Failed |
| --- | --- | --- | --- |
| HTTP/1.1 | 20 | 13,957 | 0 |
| HTTP/2 | 20 | 6,908 | 0 |

```sh
RESTARTS=20 RATE=60 tests/proxy/run
```

On release 0.5.0, one run of five over HTTP/1.1 had failed 29% of its payments, and kept no logs. It did not recur, so its cause is still unknown. That run had 15 s proofs, 250 payments a second, `http-reuse safe` and no `redispatch`. The test keeps the logs of any run that fails.

## What is left

- A client that is evicted while one of its batches is still being answered loses all its calls on that connection.
- h2 has since been [replaced](a-request-for-a-few-microseconds.md), since tiny or empty frames could still end a proxy's connection, and a small request cost 32 to 68 µs.
