# Overrides and simulations

- **Topic:** Wallets and the public ports
- **Summary:** Calls, estimates and simulations share one overlay, and Harrowgate is asked after each simulated call that makes legs.

**Problem.** A model that tried Kestrel as a dapp developer found that `eth_simulateV1` and all overrides were refused. viem's `simulateCalls` needs both. We read geth's source for their meaning, and took the types from alloy.
We did not run geth beside it.

## Where overrides apply

One overlay holds the changed accounts, the block's fields and the moved precompiles. Every call, estimate and access list now runs on one, which is usually empty, and a simulation is the same overlay with each call's writes added.
So a simulated call is judged by the code that judges an estimate. A second path on revm's `CacheDB` would have had to repeat the rules on burnt cash, legs and unsigned authorizations.

## What an override could break

**The gateway's events.** The code that reads legs expects the gateway's own events, and panics on any other. With `code` overridden, anybody could have logged a malformed one there, and a release build aborts on a panic.
We saw this by reading, before it ran. Refusing that override would stop developers from mocking the gateway, and reading its logs leniently would put invented legs before Harrowgate. So a gateway with other code makes no legs.

**Banks' secrets.** An overridden balance lets a stranger try any amount, up to 2^128. That shows nothing new, since [the public view](what-an-estimate-reveals.md) gives a private allocation the largest amount and no holds.

**Cost.** revm analyses code each time that it is loaded. An override may be 8 MB long and be called 2,000 times, which would scan 16 GB for almost no gas. The overlay analyses it once.

## A call that would be refused

A refusal is no revert: it takes no fee and no nonce, and later calls must not see it. Only Harrowgate knows which calls those are.

| Option | Verdict |
| --- | --- |
| Check no legs | A simulation would pass what an estimate of the same call fails. |
| Check all legs at the end, and fail the whole request | The caller learns nothing about its other calls. |
| Run, check, and run again without the denied call | A contract that numbers its withdrawals makes other IDs in each run, so 64 denials can take 65 runs. |
| **Ask Harrowgate after each call that makes legs** | Chosen. It takes one run, but holds a worker while it waits. That is bounded at 64 legs and 2 s in all. |

Each question lists the legs of the earlier calls too. That catches two calls which together overdraw a public allocation, and it is exactly the question that one transaction with all those legs would ask. So Harrowgate needs no new call, and no new argument about what it reveals.

## Bounding gas

geth gives all calls one budget, and lowers the last call's limit to what is left. A call may then revert, or skip work, where it would not on the chain. We give every call its full limit, and fail the request if another is to start after three limits' worth.
The most is therefore four limits, where an estimate may already run its call two dozen times in each of two blocks.

## How it was checked

The strongest test reads a real block's nine transactions back over JSON-RPC, simulates them on its parent, and compares the two headers. They include a withdrawal, a deployment, a delegation, a revert and a self-destruct. The state and receipt roots must be equal.
It failed at first: a mined transaction has `gasPrice` beside its fee cap, and we took that for a legacy transaction, which changed its receipt's type.
The execution API's schema then failed on our messages, which must start with `vm execution error`. The suite of bad inputs replaces each field of the overrides with 23 awkward values.

Once, we also gave anvil 1.7.1 the same 1,800 calls to random contracts that write, log, pay, create, revert and destroy themselves. Every status and gas figure was equal, and so were the output and the contracts' own logs of every call that succeeded.
With the logs of transfers and of failed calls counted too, 438 calls differed. In the four that we read, anvil kept a failed call's transfer or left out a self-destruct's, and geth's source does as we do.

**What remains.** After `pending` there is no state root, since that state is not hashed. viem pins a block's number when it traces assets, and legs are not checked for a block that is given by number.

## What a second model found

It tested calls while Harrowgate was away.

| Fault | Cause |
| --- | --- |
| A simulation at `pending` paid a contract that a waiting transaction deploys, as if it had no code. | It named none of its accounts, so it waited for nothing that a call waits for. |
| A wallet that had delegated itself got no nonce while one of its legs waited. | The scenario that denies every leg did not count that transaction, so the two scenarios differed. |
| As Harrowgate came back, a pending nonce went 2, 2, 1, 2. | The transactions were counted before the forecast. A forecast that began later no longer had the authorization. They are now counted again after it. |
| A simulated call with a price and no gas failed a payment that `eth_call` made. | It paid in advance for all the gas that it could afford. |
| A balance overridden to 2^256 − 1 gave `cash_burnt`. | revm loses the coin of a payment that overflows. |
