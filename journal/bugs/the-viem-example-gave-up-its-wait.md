# The viem example failed for a withdrawal that settled

- **Topic:** Wallets

**Found by** a model that tested the clients from outside.

**How it showed.** An rpc node behind the balancer lost Harrowgate after the send. The example exited with 1 in 12 runs of 12, and each withdrawal settled. A program that used ethers' `tx.wait()` died although it caught every error.

**Cause.** viem's wait ends at any error of a poll, and [an earlier fix](ethers-threw-for-a-payment-that-was-made.md) had mended only the Python example. ethers does not await its own poll, so the rejection reaches no caller. That is a defect of ethers, which any node's error sets off.

**Fix.** `untilFinal` polls for the receipt itself, and waits on after any error. The examples' page says to do the same with ethers.

**A wrong guess.** The first test failed the first twelve calls of any method, and passed without the fix: viem ignores an error of its first poll, and of those for the head.

**Test.** "viem's wait outlasts a node that cannot tell, and one that is down", in `tests/clients/examples.test.ts`.

**Cost.** None.
