# One officer took a bank's cash

- **Topic:** Banks

**Found by** a model that tested release 0.4.0 from outside, with only the files that the manual gives the operator.

**How it showed.** There were three ways, although the manual promised none.

- `bank transfer --as bank-01` used the bank's first token, which `cluster.json` keeps.
- `add-bank` took a hash of the officer's own. The approver then approved a true pay-in, and never saw the hash.
- A chain from 0.3.0 has no approver, and there a takeover applied at once.

**The cause.** The second officer was added to the commands that move cash. Nobody listed the acts and secrets that decide who can move it.

**The fix.** Under protocol version 5 an admission is a request, whose listing shows every term. A takeover with no approver is refused, unless genesis declares a single officer.
A bank's first token only reads once the approver has replaced its own. Until then whoever ran `init` has seen both officers' tokens, so there is only one officer, and `status` says so.
Version 4 is frozen, so before the activation the API turns admissions and such takeovers away. First tokens work until the activation.

Taking the tokens out of `cluster.json` was considered. It does nothing for a chain whose operator has the file already.

**The tests** are in `crates/ledger/tests/ledger/one_officer.rs`. One tries every method with each officer's token, and does not compile with a method that nobody has classed.

**The cost.** A bank that has kept its first token cannot write until both officers install another. Scripts that admit banks need an approval step.
