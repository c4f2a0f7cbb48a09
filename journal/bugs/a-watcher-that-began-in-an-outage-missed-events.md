# A watcher that began in an outage missed events

- **Topic:** Wallets

**Found by** a model that tested the client packages with viem 2.58.24, on real processes.

**How it showed.** Ten watchers started while Harrowgate was away. None heard an event that became final after its return, and none reported an error. Ten stock watchers all heard it.

**Cause.** That viem reads `eth_blockNumber` before it makes a filter. The package repeated the call while its reply was stale, so the filter began only after the outage's blocks.

**Fix.** A stale head is taken once every URL has been asked. Taking the first would tie a watcher to a node that is cut off.

**Test.** "a stale head is given only if no node has a better one" in `tests/clients/connection.test.ts`.
