# A state diff hid a revoked delegation

- **Topic:** Wallets

**Found by** a model that tried other projects' reported bugs on this one.

**How it showed.** After an EIP-7702 revocation, `prestateTracer`'s diff showed only the nonce.

**Cause.** revm-inspectors leaves empty code out, which in a diff means that it is unchanged.

**Fix.** The diff has `"code": "0x"` for an account that lost its code, also inside `muxTracer`.

**Test.** `a_state_diff_shows_a_revoked_delegation`.

**What it costs.** Nothing.
