# Log filters skipped events

- **Topic:** Wallets

**Found by** two models that tested wallets from outside, with stock clients.

**How it showed.** A filter from a past block gave 1 of 4 logs, and no error. `eth_subscribe("logs")` ignored both ends of its range. After an rpc node had restarted, viem's watcher missed every later event.
The error for a search of over 10,000 blocks named no range that fits, although the manual promised one.

**Cause.** A filter started at the later of `fromBlock` and the next block. Filters were only in memory, and a missing one was -32001, while viem installs a filter again only on -32000.

**Fix.** Filters and subscriptions take their range from one function. A filter of logs or blocks has a file whose name holds its cursor, so it goes on after a restart. A missing filter is -32000. The error for a long search names the range.

**Rejected.** The new code alone is not enough: viem's new filter starts at the head, so the events of the time that the node was down would still be missed. Saving all cursors once a second would repeat events after every crash.

**Tests.** `filtering` in `crates/rpc/tests/node`, `tests/clients/watching.test.ts`, and `the_error_for_too_many_blocks_names_the_longest_range_that_fits`. Three tests that expected -32001 for a missing filter now expect -32000.

**Cost.** Installing a filter writes a file, and a poll that passes a block renames it. [A later fix](filters-and-power-cuts.md) syncs both.
