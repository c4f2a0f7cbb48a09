# Resends in line

- **Topic:** Wallets and the public ports
- **Summary:** A client that repeats a large backlog has it taken in the order in which it was first shed, which needs no signature and follows the nonces.

**Problem.** After an outage, [busy senders' resends never drained](bugs/resends-of-busy-senders-never-drained.md). The gate decides before any signature is checked, so it took a random part of the backlog, and nearly all of that stood behind a missing nonce.
The useful rate was about the node's capacity, times the senders, over the backlog.

| Option | Verdict |
| --- | --- |
| Have clients repeat each wallet's lowest nonce first, with a growing pause | It is good advice, and the API gives it. But the node would still fall to any client that does as the error says. |
| Accept sends behind a missing nonce | The chain queues them for 30 s. With a twentieth of the backlog taken each second, most gaps outlast that, and the payments are refused. |
| Keep checked sends, and append each when its turn comes | Its caller has been told that the call added nothing, and another node may since have rejected it. |
| Remember each checked send's sender and nonce | A send is then checked once. But the whole backlog must be checked before much can flow, and a front does not know the nonces. |
| One line for all clients | A flood of old sends would keep everybody else's waiting. |
| **A line for each client, by the time at which each send was first shed** | Chosen. Wallets send in the order of their nonces, and the hash is computed for the answer anyway. |

Only the last was built. The others were argued.

## How it works

The node notes when it first shed each hash. A client that has 1,000 resends a second shed again gets a *bar*, and a batch goes to the gate only as far as its last send that was first shed before that.
The bar stands still for 250 ms after the gate has shed such a send. It then moves at twice the speed of time, and that doubles each second.

The sends before the bar still come in any order, so they are taken even behind a missing nonce, which is on its way too. The chain's queue sorts them within seconds.

A first design counted the waiting sends by age, to call exactly as many as fit. But the node never hears of a send that another node took, or that its wallet gave up, so the counts would have been wrong. The gate's own answer needs no counts.

**The first version broke a promise.** It took the due sends out of a batch, wherever they stood, and we narrowed the API's words to fit. But a send may count on any earlier one of its batch, and that order can decide who is paid. A second reader sent it back.
A model of the generator, with a gate for 8,000 a second, then compared the ways to keep the order. A send counts as refused if an earlier one of its sender's came over 30 s after it.

| A batch goes to the gate | Drained after 40 s away | After 90 s away | Refused then |
| --- | --- | --- | --- |
| Only its due sends, which breaks the order | 22 s | 48 s | 0% |
| Whole, with no bar | 19 s | 42 s | 26% |
| As far as its first send that is not due | 24 s | 58 s | 36% |
| As far as most of it is due | 25 s | 57 s | 19% |
| **As far as its last due send** | 25 s | 59 s | 16% |

None refused any after the shorter outage. The generator mixes sends of all ages in a batch, so new ones are taken along ahead of their time.

**A line once kept itself going.** For a while it counted every resend in a request of which any send was shed. After the backlog had drained, each new send was then shed once and taken at its resend, for good. Only a resend that is itself shed counts now.

## Figures

1,000 wallets paid 2,500 a second through an rpc node with one core, and repeated each shed send after 1 s. Each row is one run of a release build on a shared and very busy machine, with the generator unchanged. The last two have the final version, in a test build.

| The log was away | Build | Backlog | Paid a second, in each 20 s after that | Drained |
| --- | --- | --- | --- | --- |
| 40 s | Before | 100,000 | 72; 41; 17 | Never |
| | The line alone | 102,000 | 6,615; 2,734; 2,521 | In about 20 s |
| | With slow answers | 102,000 | 6,584; 2,543; 2,524 | Within 20 s |
| 90 s | The line alone | 228,000 | 3,388; 4,690; 8,334 | In about 60 s |
| | With slow answers | 227,000 | 9,247; 4,671; 2,511 | Within 40 s |
| 40 s | **With the batch's order kept** | 103,000 | 6,548; 2,519; 2,525 | Within 20 s |
| 90 s | **With the batch's order kept** | 228,000 | 1,363; 10,981; 2,681 | In about 40 s |

Shedding a send takes about 4 µs, so 230,000 resends a second take most of a core, whatever their order. That is why a request with many shed sends is answered after 1.5 s. It more than halves the resends of a client with a fixed pause.

About 12,000 payments were refused while the smaller backlog drained. With the larger one it was 40,000 under the first version, and 68,000 under the final one. We did not read the reasons. The load has bad legs, and each takes its sender's queued transactions with it, of which a busy sender then has thousands.

## What is left

- A client that puts new sends ahead of old ones in its batches has some refused, if its backlog takes over 30 s to drain. Remembering which checked sends are behind a missing nonce might end that, since those hold nothing back.
- A client that never lengthens its pause can still fill a node with resends alone. By arithmetic that takes a backlog of about 500,000 for each core.
- A node that did not see the first sends, as after its own restart, knows only the order of the first resends.
- A client with under 1,000 resends a second has no line.
