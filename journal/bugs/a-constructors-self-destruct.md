# Traces omitted a constructor's self-destruct

- **Topic:** Wallets

**Found by** a model that compared traces with the state from outside.

**How it showed.** A wallet's balance rose, and the call trace showed only a creation that kept the coin.

**Cause.** The tracer reported a self-destruct by its frame's result, which revm rewrites for a creation. That came with the fix for a contract that is its own heir.

**Fix.** The tracer reports it when the instruction ends.

**Test.** `a_constructors_self_destruct_is_traced`.

**What it costs.** Nothing.
