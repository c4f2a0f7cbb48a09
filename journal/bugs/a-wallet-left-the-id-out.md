# A `kestrelWallet` left the ID out

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** Two equal payments at a fixed price both got `paid`, and one was made. With viem the calls had named a `chain`, and with web3.py they came from `build_transaction`.

**Cause.** viem's hook lives on the wallet's chain, which a call can replace. web3.py's middleware sees only sends.

**Fix.** viem's wallet adds whatever is missing when it signs. In Python the caller signs with its own account, which the package never sees, so the wallet's contracts add the entries in `build_transaction`.

**Test.** "viem's wallet signs the entries even if a call names another chain object" in `tests/clients/deadlines.test.ts`.
