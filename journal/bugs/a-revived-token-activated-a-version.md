# A revived token activated a protocol version

- **Topic:** Wallets

**Found by** a model that tested the operator's tools from outside.

**How it showed.** During a review, an operator's token that had been replaced could not unfreeze a bank, but `harrowgate_activate` took it. That locked banks out, and no host could go back to release 0.4.0.

**The cause.** The check of the operator's certificate lay on the path of commands. An activation has no command ID and takes another path, which the test of every method does not try.

**The fix.** An activation during a review needs the same pass, which `kestrel operator` adds by itself. The only other write outside that path is `harrowgate_commit`, which needs a proved and confirmed block.

**The test.** `an_activation_needs_the_certificate_too`.

**The cost.** During a review, `operator activate` needs `--cluster`, and fails with `--url`.
