# An edit waits for two calls

- **Topic:** Legs and the hold list
- **Summary:** The spacing that saves CPU at the highest rates took an edit's p99 from 22 to 37 ms. A chain that is not busy now does without most of it.

**Problem.** At the reference load an edit's p99 was 22 ms in release 0.5.0 and 37 ms after it, and [nobody knew why](figures-of-release-0-6.md#the-reference-load).

## The cause

An edit [on notice](edits-on-notice.md) needs two entries: one announces it, and the lead builder's next call passes it. [To save CPU](what-an-edit-costs.md), those calls were spaced 10 ms apart, and edits ride in their entries. These waits are counted from the code.

| Step | Mean, ms | Longest, ms |
| --- | --- | --- |
| The beat on which a replica reads its banks' sockets | 2 | 4 |
| Forwarding to the leader | 1.5 | 3 |
| The next call's entry, with the timer's rounding | 5.5 | 11 |
| The call after that | 11 | 11 |
| Its commit | 3 | 4 |
| The beat again, for the reply | 2 | 4 |
| In all | 25 | 37 |

We measured 24.4 and 36.4 ms. Two commits alone would take about 6 ms.

## Options

Each row is one run of the reference load for 20 s, on an idle 32-core AMD EPYC. All rows but the first also send builders each entry's notices within 3 ms, and not 10, and tell followers of every commit at once. The wait was +0.04 s in all.

| Calls apart, ms | Beat, ms | p50, ms | p99, ms | The ledger's µs a transaction |
| --- | --- | --- | --- | --- |
| 10, as before | 4 | 24.4 | 36.4 | 1,119 |
| 10 | 4 | 24.7 | 38.6 | 1,150 |
| 7 | 2 | 18.2 | 30.8 | 1,355 |
| 5 | 4 | 17.0 | 28.9 | 1,367 |
| 5, and forwarding within 1 ms | 2 | 15.5 | 28.6 | 1,686, with every role a tenth dearer |
| 3 | 2 | 12.9 | 24.9 | 1,877 |
| **5** | **None** | **14.1** | **27.2** | **1,603**, on another machine |

We had guessed that a follower's late news of a commit delayed the builder. The second row shows that it does not, since nearly every entry has a call in it and is urgent already. That change was dropped.
Giving edits their own entries, and calling as soon as each is seen, was only argued: for as many entries, it adds a commit.

**Decision.** Calls are 5 ms apart, and 10 ms after one that carried eight legs or more. The beat starts at 1,200 writes a second at one replica, and not 400, since at the reference load a round gathered only two. So the highest rates are as before.

## The result

These builds alternated three times, for 40 s each, under one generator. Cores include the generator's half.

| | `709bc6a5` | With this change |
| --- | --- | --- |
| An edit's p50, ms | 14.6; 14.8; 14.2 | 14.3; 14.1; 14.0 |
| An edit's p99, ms | 30.2; 29.9; 29.1 | **25.5; 25.0; 25.5** |
| Wait, s | +0.04 in each | +0.04; +0.03; +0.04 |
| Cores | 8.0; 8.3; 7.8 | 7.4; 7.2; 7.0 |

`709bc6a5` has notices and no spacing, so the 37 ms were of later builds. Against those, **the price is about 0.7 cores,** nearly all in the ledger's five replicas.
The p99 lies 11 to 14 ms above the median in every row, as it did in release 0.5.0. We did not find what that tail is.
