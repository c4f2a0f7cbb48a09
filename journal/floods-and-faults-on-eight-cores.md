# Floods and faults on eight cores

- **Topic:** Measurements
- **Summary:** The first timings of floods and machine faults under version 2, and what they missed.
- **Overturned by:** Floods: [an-income-for-heavy-work](an-income-for-heavy-work.md)

**Problem.** Metering, admission and the handling of slow machines were built on a host whose load average was 150 to 400, so none of their targets had been timed.

**Method.** Each workload ran once, at the reference rate with 3 confirmers, on an 8-core machine that held the whole cluster (about 40 processes) and the
generator. Flood phases lasted 40 s. The cluster alone keeps about five of those cores busy, so a flood competes with the nodes for CPU, and every follower
executes the heavy work on the same cores. These figures are therefore upper bounds, and no run without a flood was made beside them.

| Workload | Worst-window p99 above the floor | Sends turned away |
| --- | --- | --- |
| `machine-lost` | 0.25 s | None |
| `machine-frozen`, `machine-cut-off` | 0.85 s, 0.78 s | 5, 82 |
| `old-and-empty-disks` | 0.64 s | None |
| `power-cut` | 27.7 s | 1,246 |
| `rival-builders` | 0.49 s | None |
| `heavy-calls`, `payouts`, `idle-connections`, `refused-crowd` | 0.23, 0.39, 0.41, 0.42 s | None |
| `log-subscriptions`, `cancelled-replies`, `stalled-bodies`, `large-batches`, `many-allocations` | 0.52, 0.55, 0.56, 0.63, 0.99 s | None |
| `heavy-paid-100`, `heavy-paid-10k` | 2.45, 2.13 s | None |
| `heavy-unpaid-1`, `heavy-unpaid-100`, `heavy-unpaid-10k` | 1.46, 2.40, 2.19 s | None, 1,131, 2 |
| `floods/all` | 14.3 s | 1,059 |
| `contracts` | 2.04 s | None |

No run broke P1 to P8. Only `heavy-calls` met the floods' target of 0.25 s.

**What to look at next.** Sends are turned away as `busy` around a frozen or cut-off machine, which P10 forbids at any speed. The heavy floods need a machine with
cores to spare before anything can be concluded about the budgets.

**What failed.** These machines hand out ephemeral ports from 16,384, inside the pool that `--base-port 0` draws from. Four clusters did not start, and a half-hour
run of random faults became invalid after 381 s, when a restarted builder found its port taken. Use a fixed base port on such a machine.
That run had no violation, but an rpc node had failed to restart in the same way, 9,370 sends were turned away, and the window from 269 s waited 70 s. We did not find out
whether the lost nodes explain that wait.
