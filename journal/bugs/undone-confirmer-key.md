# A verifier went on signing with a key that a recovery had undone

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's commands from outside.

**How it showed.** A forced recovery of the ledger undid a change of a participant's key, and no block. The verifier had both keys and stayed ready, but no block committed until it was restarted.

**Cause.** Verifiers and builders read the confirmers again only when their epoch rose, and a recovery takes the epoch back.

**Fix.** Both now read again whenever the generation, the recovery or the epoch differs. Making the epoch jump in the recovery would have been shorter, but old recoveries are applied again from the Raft log, so replicas could have differed.
In the same file, any failure to find out whether `participant.keys` exists counted as its absence, after which the verifier could overwrite it. That is now an error. It was found by reading. `a_file_of_keys_that_cannot_be_examined_is_not_replaced` shows the overwrite on the old code, with a link that points to itself.

**Test.** `forcing::a_verifier_goes_back_to_its_key_when_a_forced_ledger_undoes_a_change`.

**Cost.** One more read after a recovery.
