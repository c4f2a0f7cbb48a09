# A crowd made admission quadratic

- **Topic:** Admission and load

We offered a cluster on four busy cores 2,500 stock payments a second, each with a connection and an address of its own. It fell behind, the front's port filled, and waits reached 30 s. Earlier overloads had used few connections.

| In the profile | Cause | Change |
| --- | --- | --- |
| About a third of the front | A full port ranked all 10,000 connections for nearly every new one. It skipped that only after refusing the newest, but mostly closed a slightly older one. | A ranking is a heap that lasts 10 µs for each connection in it. A candidate is looked at again before it is closed. |
| About 6% of the rpc node, and 3% of the front | A budget weighed every waiting client for each turn. | Clients wait in order of their load, and the first 16 are weighed. |

The run was not repeated then, and [a later one](../a-crowd-of-stock-wallets.md) still collapsed. Those cores could hardly carry that load in any case, and fills do not pass the gate that sheds sends.
