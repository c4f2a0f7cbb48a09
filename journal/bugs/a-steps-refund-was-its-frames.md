# A step's refund was only its frame's

- **Topic:** Wallets

**Found by** a model that compared traces with the state from outside.

**How it showed.** In an inner call, the list of opcodes gave a refund of 0 where it was 4,800, and nearly 2^64 where it was 0.

**Cause.** revm counts a signed refund for each frame, and revm-inspectors records that as the transaction's.

**Fix.** The tracer adds the outer frames' refunds for as long as the inspector looks at a step.

**Test.** `each_step_has_the_whole_transactions_refund`.

**What it costs.** Nothing.
