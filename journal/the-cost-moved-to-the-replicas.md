# The cost moved to the replicas

- **Topic:** Execution and state
- **Summary:** Followers take up to a quarter less CPU than in release 0.5.0, and the ledger and the log about a third more.

**Question.** The state in place and the learnt paths each made a follower cheaper in its own benchmark. Notices and the log's check of signatures each had a price. What does the whole chain gain?

Release 0.5.0 and `d59e28cf` alternated, three times each, on one otherwise idle 32-core AMD EPYC with AVX-512. Each ran its own generator, with the reference mix and a new seed for each pair.

```sh
python3 scripts/highest_rate.py --kestrel BINARY --seconds 25 --seed 701 70000
```

All six runs held the rate, within 0.12 to 0.14 s of the floor, and turned nobody away. The runs are too short to show that a rate lasts, and neither build's highest rate was sought.

| µs of CPU a send, by role | Release 0.5.0 | `d59e28cf` | Change of the median |
| --- | --- | --- | --- |
| rpc | 74.8; 80.5; 79.4 | 67.0; 68.6; 70.4 | −14% |
| verifier | 62.0; 64.0; 64.1 | 46.5; 47.9; 48.8 | −25% |
| builder | 44.5; 47.7; 47.4 | 34.3; 35.1; 36.3 | −26% |
| ledger | 62.8; 62.4; 61.3 | 80.8; 79.5; 79.9 | **+28%** |
| log | 27.4; 27.6; 27.2 | 37.8; 37.3; 38.8 | **+38%** |
| Cores in all, with the generator | 20.0; 20.8; 20.6 | 19.7; 19.8; 20.3 | −4%, and the ranges overlap |
| The rpc nodes' peak memory, MiB | 8,235; 8,346; 8,373 | 5,755; 5,731; 5,755 | −31% |

**So one machine has gained almost nothing yet.** The followers save about 39 µs, and the two groups spend 28 more. The ledger is now the most costly role.

The first pair's threads show where to look. The causes are inferred from the threads' names, and were not profiled.

| Threads | Before, µs | After, µs | Likely cause |
| --- | --- | --- | --- |
| The ledger's `banks` | 14.8 | 25.6 | An edit's reply waits for [its notice](edits-on-notice.md) to pass. |
| The ledger's `apply` | 12.7 | 17.8 | Each edit is applied in two steps. |
| The log's workers | 11.2 | 21.9 | Its leader checks every signature. |
| The rpc nodes' workers | 37.7 | 37.9 | Nothing has changed them, and they are over half of that role. |
