# A thief of the first service keys followed every rotation

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the journal for admitted bugs.

**How it showed.** With a ledger's and a prover's first `keys.json`, any later backup gave both rotated keys. The test shows that before it replaces the authority.

**The cause.** Each key was [derived](../rotating-service-keys.md) from a secret of genesis, which never changed, and a salt that backups hold.

**The fix.** `certificates use-authority`, which the manual already prescribes after a break-in, adds a new secret to each ledger's `keys.json`. `retire-authority` puts it in use. The secret and the new certificate are in one file, so every replica that can still connect has it, and a rotation needs no survey. A salt names its secret, so the replicated rules are unchanged. Provers need no new file, since their salt passes through the ledger's secret.
Deriving the secret from the authority's key was considered, but a backup can need the secret of an authority that has since been deleted.

**The tests.** `the_first_secrets_and_a_backup_give_no_key_from_after_a_new_authority`.

**The cost.** Such a salt has 128 random bits, and not 256. A restore with files from before the new authority needs a rotation of both keys. `reopen` waits for that, since a block that opened under the lost prover's key could never be proved. Release 0.4.0 refuses the new field, so it is written only once protocol version 5 is active.
