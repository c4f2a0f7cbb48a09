# A block of the wrong version got `bad_proof`

- **Topic:** Rules of the chain

**Found by** a model that tested the banks' API from outside.

**How it showed.** A false submission must get the first failing reason in the documented order. One with a wrong protocol version and a false proof got `bad_proof`, although `wrong_manifest` comes first.

**Cause.** The version was checked with the hold list, after everything else.

**Fix.** It is checked with the manifest's hash. The expected version is not stored with a committed block's context, so copies of old blocks of any version are still `committed`.

**Test.** `version_3::a_block_of_another_version_is_rejected_before_its_proof_is_looked_at`.

**Cost.** None.
