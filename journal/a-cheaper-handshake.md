# A cheaper handshake

- **Topic:** Wallets and the public ports
- **Summary:** The public port uses aws-lc without P-384, tickets and ALPN.

A model that stressed release 0.5.0 found that TLS was two thirds of a payment's cost: 4,421 µs of an rpc node's CPU, against 1,504 without it, at 200 payments a second. There were four causes.

- rustls chooses P-384 whenever a client lists it, unless the client also lists a post-quantum group. `ring` has only generic code for that curve, which took 60% of the node's CPU. Browsers and OpenSSL send no key for it, so it also cost a round trip.
- viem gives up on its held receipt after 10 s, and over HTTP/1.1 that closes the connection. So a payment made two handshakes.
- The port kept 256 sessions, so a busy one resumed none.
- The port offered no ALPN, so no client chose HTTP/2.

A profile after the first fixes showed a fifth: rcgen's default key is on P-384 too, so each full handshake with a certificate from `init` signed on that curve.

## Choices

| Question | Decision |
| --- | --- |
| Keep P-384 for clients that have nothing else? | No. rustls's ranking cannot be set, so it would take a second configuration, chosen after reading each client's hello. TLS 1.3 requires P-256 of every client. |
| A larger cache, or tickets? | Tickets. At 50,000 payments a second, a cache for one proof's time is a million sessions. One ticket is sent, and not two. |
| aws-lc between nodes too? | No. Those connections are long, so there is little to gain, and it would change what an upgrade negotiates. |
| Prefer AES-128 with SHA-256? | No. SHA-384 was 3% of the profile, and the client's order protects phones that lack AES instructions. |

## One handshake

| Way | Why it lost, or won |
| --- | --- |
| Send the reply's head after 8 s, and its body later | viem's timeout might then not fire. But the status and the stale mark would be fixed before the answer is known, and a wallet would no longer notice a frozen node. |
| Answer viem's held call after 9 s with an error that it retries | Other programs write their requests as viem does, and the manual promises them a hold of 25 s. |
| Answer `null` after 9 s | viem then polls, and makes more calls than a resumed handshake costs. |
| **HTTP/2 by ALPN, and a timeout of 30 s in the manual** | Chosen. Over HTTP/2 a timeout only resets a stream. The client packages wait 35 s, and a synchronous send has one handshake too. |

The first three were judged by reading, and not built. Stock viem over HTTP/1.1 still connects twice, and resumes its session the second time.

## What it gained

Stock viem wallets made 500 payments a second for 25 s, each with ten reads and a TLS connection of its own, at one rpc node. Proofs took 15 s, and senders were Zipf 0.6 over 100,000 wallets. The generator offered a browser's groups.
Each release ran with its generator on four cores of a 32-core machine, at the same time as the other and beside four more clusters.

| Release | The rpc node's CPU for a payment | Worst-window p99 | Checks |
| --- | --- | --- | --- |
| 0.5.0 | 6,050 and 6,173 µs | 29.2 and 27.4 s | Calls failed in both runs, and the first was void. |
| This code | 2,901 and 2,965 µs | 17.1 s in both | Passed, with no failed call |

That is 0.48 of the old cost, and **misses** the aim of 0.4. It is two runs and not three. Release 0.5.0 was short of CPU, so its figure includes repeated calls, and the new code has the other changes to a call's path too.

**Each change's own gain was not measured.** The build that could switch each one off was made from the wrong file, and did not compile. These are the only figures for parts:

| Part | Figure | From |
| --- | --- | --- |
| aws-lc with its default groups, in place of `ring` | A full handshake fell from 2,013 to 1,047 µs. | The prototype, on another machine |
| All of it, with a P-256 certificate | A full handshake by Node.js took 627 µs. | One run of a test build on busy cores |
| A P-384 certificate's signature | About 5% of the node's CPU | One profile of a test build, before the key was changed |
| The floor | A server that only answers a payment's four calls took 229 µs, and 765 with X25519. | The prototype, on another machine, with no reads |

In that profile, cryptography and rustls together were about a fifth of the node's CPU, and the kernel a quarter. So most of what is left is the fourteen calls and the second connection, and not the handshake.
The next steps are to measure the parts at a rate that both releases carry, and to measure a wallet with one handshake.
