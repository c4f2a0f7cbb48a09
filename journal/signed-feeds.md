# Nothing from a relay is taken on trust

- **Topic:** The log and its followers
- **Summary:** A follower takes nothing from a relay that its source did not sign.

In a large cluster most followers read from relays, which are rpc nodes and may be broken into. Protocol version 2 began with a signature
on the ledger's feed only. The guess was that the log needed none, since each committed manifest has a hash of the log's records.

That guess was wrong, because verifiers act *before* the commit. A relay that drops one record makes its verifier ask another question than
the hold list's, so the verifier objects, Harrowgate cuts the list back and bars an honest builder, and the same happens to the next builder.
With a dishonest builder too, the verifier would confirm a block in another order. An rpc node would report `refusing` for a payment that
then runs, and would exit at the commit.

| Option | Verdict |
| --- | --- |
| A verifier reads again from a replica before it objects | It stops false objections, but not false confirmations, and does nothing for rpc nodes. |
| Every follower also takes a digest of each batch from a replica | The replicas would again have a stream for every follower, which is what relays avoid. |
| A key for the log in genesis | `Params` is hashed into block 0, so an existing chain cannot get one. |
| Replicas sign every batch for every follower | Each copy is cut at its follower's position, so it would be hashed once for each of up to 96 followers, on replicas that are trusted anyway. |
| **Replicas sign only for relays, with their TLS keys** | Chosen. No new secret exists, and a cluster without relays pays nothing. |

The certificate travels in each batch, and a follower checks it against the authority only when it changes. With ring's P-256, alone in a
release build, as medians of 501 runs on a 32-core VM at a load average of about 70:

| Batch | Sign | Verify |
| --- | --- | --- |
| 300 bytes | 22 µs | 66 µs |
| 100 kB | 89 µs | 133 µs |
| 1 MB | 706 µs | 748 µs |

The same calls through `net` in a development build took 0.3 and 0.6 ms for the smallest batch. The cost on a
cluster with relays has not been measured.

A relay can no longer cut batches to fit, so it keeps them whole and the follower drops what it already has. That made the two feeds alike,
and one memory now serves both.

## Signed is not the same as fresh

A relay can repeat one true heartbeat for ever. The follower hears no silence and never leaves, and a participant whose verifiers are held like
that stops the chain. Comparing a signed time with the follower's wall clock would make liveness depend on clocks. Asking a replica from
time to time would put every follower back on the replicas.

So the follower adds up the time that it spends *waiting* for the relay, and subtracts how far the signed times advance. An honest relay keeps
the sum near zero. A follower that is itself overloaded does not wait, so overload does not send everybody to the replicas. At 2 s it leaves,
and accuses nobody, since a slow link looks the same.

With the signature check or this rule removed, the matching tests in `net/tests/relay/lying.rs` fail.

## Versions on every call

A header is not enough to keep release 0.1.0 out, because 0.1.0 ignores it. An old replica would have stored a new leader's entries and then
panicked on them at every start. Refusing in the TLS handshake would have left no room for a message. So new calls also go under a path
prefix that the old release does not serve, and a response with no header is taken as version 1.
