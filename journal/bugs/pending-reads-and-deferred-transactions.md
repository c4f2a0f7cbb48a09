# Pending reads forgot deferred transactions

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with viem on its defaults and no fault.

**How it showed.** A wallet deployed a 24 KB contract and called it at once. The estimate was 21,040 gas for a call that needed 43,121, so the call ran out of gas and paid its fee.
A wallet that delegated itself in a heavy EIP-7702 transaction was given pending nonce 1 for 2, and its next payment was refused. A second transaction for a deferred one's nonce
got a hash in place of `nonce_pending`.

**Cause.** Protocol version 2 defers a heavy transaction to a later cut, and the pending block lacks its effects until then. The readers knew only one reason for the pending
block to be incomplete, which was the hold list. The check of a send took "the sender's last record is before the tip's end" to mean that the tip had run it.

**Fix.** A `pending` read waits until the deferred transactions that it depends on have run, and fails with -32002 after two block intervals and 2 s. It depends on those of the
account that it is about, and on any that creates or delegates that account or the one that it calls, whoever sent it. An index of open transactions finds the latter. The nonce waits
only for such a creation or delegation, since it counts the others without running them. If one of those waits for the hold list, the read fails too. A send is clear at the tip
only if the tip has spent all its sender's open nonces, and the funds of a sender with something deferred are left to execution.

**Rejected.** Making every read wait for every deferred transaction would let one heavy sender delay all estimates by a block. Reads of the state [have since come to wait](another-senders-deferred-payment.md) for other senders' too.

**Tests.** `deferring` in `crates/rpc/tests/node`. All six fail without the fix.

**Cost.** Such a read takes up to a block interval longer. Other reads of an account that has open transactions ask the driver one more question. Neither was timed.
