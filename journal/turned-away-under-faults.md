# Wallets turned away under faults

- **Topic:** Wallets and the public ports
- **Summary:** Why wallets were turned away or refused after faults, and which of that was right.

Earlier runs had 3.8% `busy` with rival builders, 2.2% `busy` and 2.9% other refusals after a 90 s outage of Harrowgate,
and one hot sender's transaction that took 33 s. All were run again at the reference load, with two confirmers of one
verifier each and three replicas a group, on a shared 32-core host that was several times oversubscribed. One run each.

| Workload | Code | `busy` | Refused |
| --- | --- | --- | --- |
| `rival-builders` | 0.1.0 | 0 of 149,819 | 141, of which 115 bad from the start |
| `rival-builders` | 82e7d83, load average 150 to 240 | 0 | 138 |
| `harrowgate-outage` | 0.1.0 | 0 of 269,889 | 6,164 |
| `harrowgate-outage` | 82e7d83, load average over 300 | 79 | 6,264 |
| `rival-builders` | a65b1ff, with the change below | 0 | 140 |
| `harrowgate-outage` | a65b1ff, load average about 150 | 0 | 6,194 |

The head moved 16.06 s and 15.25 s after Harrowgate's return, in the two runs whose report measures it. The last run
had more CPU than the one that failed, so the change below rests on its unit test.

## `busy`

Most of it had gone with the rule that lets a light lag last. What was left came 16 s after Harrowgate's return. Its
denials rewind the whole backlog several times (300,000 records in one rpc node), and a node short of CPU was behind
for about 14 s. The first guess was the limit of five block intervals, but the lag gauge never passed 8 s: a long turn of the
driver looks like a freeze, which restarts the clock. That leaves the other limit, 20,000 records since the lag began, which
the reference load reaches in 13 s whatever the node is doing (argued; the run did not record which limit it was).

That count was meant as a rate, so it now covers the last 5 s. Above 4,000 records a second the door closes as soon as
it did. Below, a lag may last 30 s. Leaving out time spent executing again was considered and dropped: under real
overload a node rewinds all the time, and would never shed.

## The refusals after an outage are true

Of the 6,164, 219 were bad from the start. 1,810 were legs whose allocation a bank revoked, reduced or let expire while
Kestrel could get no hold, and 4,135 were the same wallets' later nonces. None was unexplained. Only holding the banks'
edits through an outage would save those legs, and an edit is promised to wait 60 s at most.

## The hot sender was waiting for itself

It came again, at 37.8 s. A bad leg in the middle of a shuffled batch made the chain refuse the nonces that arrived
before the wallet had replaced it, and park those that arrived after. The wallet filled those holes with its next
payments, the last of them 21 s later. Counted from when each transaction's lower nonces had all been sent, the longest of
169,562 waits was 17.67 s. A wallet that hears `refusing` should sign every refused nonce again at once.
