# The ethers provider leaked at each call

- **Topic:** Wallets

**Found by** a model that tested the outside libraries, on real processes.

**How it showed.** The heap kept 64 bytes for each call on Node.js 20, and 160 on Node.js 22.

**Cause.** Each call joined the provider's lasting signal with `AbortSignal.any`, and Node.js keeps an entry for each such join.

**Fix.** The package no longer uses that function. A signal gets one listener, with a set of waits from which each removes itself.

**Test.** "calls that share a signal leave nothing behind" in `tests/clients/sharing.test.ts`.
