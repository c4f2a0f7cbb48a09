# A confirmer was approved after its verifier had gone

- **Topic:** Wallets

**Found by** a model that read the fixes of the officers' rules.

**How it showed.** By reading: an approval of `set-confirmer` could stall the chain. The table of `operator acts` also showed a request just as it showed an act that had applied.

**The cause.** The command checked for a running verifier when it asked, which was once also when it applied.

**The fix.** `operator approve` makes the same check. The table has a column for the state.

**The tests.** `a_confirmer_is_not_approved_once_its_verifier_has_gone`.

**The cost.** An approver that connects with `--url` must give `--unchecked` for such a request.
