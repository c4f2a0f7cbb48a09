# A thousand processes on one machine

- **Topic:** Operating
- **Summary:** How a devnet runs a thousand processes on one machine, on ports that stay free.

## Free ports that stay free

Tests start many clusters at once, and a killed node must come back on the same port.

| Option | Verdict (argued) |
| --- | --- |
| Bind port 0, note the port, close it | The kernel gives the same range to outgoing connections, and a cluster makes thousands. One takes a dead node's port. |
| Pass open sockets to the children | `kestrel node --config` could not restart a node by itself. |
| Lock files in a temporary folder | Wrong across users and containers that share a network but not that folder. |
| **Blocks of 32 below the kernel's range, each owned by whoever listens on its first port** | The claim lives in the same place as the ports, and ends with the process. |

## Children that end with their parent

`PR_SET_PDEATHSIG` is Linux only, follows the spawning thread, not the process, and needs `unsafe` before
`exec`. Instead all children read one pipe that only the parent writes. That misses a paused child, which
reads nothing, so each has its own process group: the kernel hangs up on an orphaned group with a stopped
member. A test kills a devnet with one node paused.

Nodes are stopped with SIGKILL. They must survive it anyway, and a second, orderly path would be the one
that gets exercised while the one that matters rots.

## Measured

900 provers, 80 verifiers, 6 rpc nodes, 4 builders, 3 ledgers and 3 logs: 996 processes, 1,000 wallets,
development profile, 32 cores shared with other work (load average 43). One run.

Ready 4.7 s after the command, certificates included; stopped in 0.5 s; `kestrel status` took 0.2 s. With a
2 s block and 3 s proofs the demo's withdrawal was final in 4.6 s. Idle, over 5 s:

| Role | Cores, all together | Proportional memory, each | Threads, each |
| --- | --- | --- | --- |
| prover | 0.10 | 11 MiB | 4 |
| verifier | 0.41 | 25 MiB | 8 |
| ledger and log | 0.55 | 109 and 72 MiB | 41 and 14 |
| builder and rpc | 0.12 | 34 MiB | 16 and 17 |

Pools are sized by role, and a devnet divides the cores among the nodes that execute. With tokio's and
rayon's defaults this cluster would have had some 64,000 threads (arithmetic, not tried).

## One generator, and a genesis that cannot drift

`init` and `devnet` differ only in how they place nodes, so every test runs on the files and the mutual TLS
that a real deployment has. There is no plain-text mode to forget to turn off.

The first guess was that block 0's hash names the chain well enough. It does not cover the banks' opening
cash or the confirmers, so one ledger with an edited `genesis.json` would have started, and diverged from its
group in silence. Each node's keys now carry a digest of the whole file.
