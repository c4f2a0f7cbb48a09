# Payments that a Python wallet built had no ID

- **Topic:** Wallets

**Found by** a model that tested the client packages on real processes.

**How it showed.** Two equal payments at a fixed price were prepared with `build_transaction` on a `kestrel_wallet`. `settle` said `paid` for both, and the payee had one.

**Cause.** The wallet added the ID and the deadline in a middleware, which sees only `eth_sendTransaction`.

**Fix.** The wallet's contracts add both in `build_transaction`, for functions, fallbacks and constructors. web3.py has no hook there. It passes each transaction to the gas price strategy first, but changing it from there would break with a program's own strategy, so the classes are replaced.

**Test.** "two equal payments that a Python wallet has built are not both paid" in `tests/clients/paying.test.ts`.

**Cost.** A built transaction must be accepted within 60 s, unless it has its own `accept_before`, and takes 6,700 more gas.

**What no package can mend.** A program that signs the same fields twice by itself, with no ID, has made one transaction. `settle` must say `paid` to a repeat after a crash, and nothing tells that from the second payment. Refusing such bytes would strand those that programs have saved.
