# Replaced hosts still served when they woke

- **Topic:** Restores and recoveries
- **Overturned by:** [the lease](../a-lease-from-the-archive.md), which replaces this guard

**Found by** the model that made [the first fix](old-hosts-woke-as-a-second-chain.md), which listed what that left open.

**How it showed.** Hosts that had been frozen through a restore answered reads when they woke. If they could not read the archive, they acknowledged transfers after 2 s. A forced recovery named no epoch unless asked to, so its old hosts never stopped.

**Cause.** The first fix held back only commands, went by the monotonic clock, and took an archive that was away for one with no news.

**Fix.** A replica now needs a permit for commands, for reads and to be ready. It ends after 2 s on the boot clock, which counts a suspend, or on the wall clock, which is all that a paused virtual machine may see.
It is renewed only while the replica is in touch with its group, since one that stayed awake beside a frozen majority would otherwise lead unchecked.

If the archive cannot be read, any replica of either group may read it instead. Failing that, the group goes on only if its last command is under 10 s old, or at `kestrel replica confirm-epoch`.
That age is in the replicated state, so no restart clears the doubt, and a follower whose leader serves needs no archive. `replica recover --force` requires `--replace`.

Having a recovery name its parent by itself was rejected: a trial on a copied disk would then stop the live chain.

**Cost.** A chain that resumes after 10 s while its archive is away waits for it, or for the operator. That partly takes back [an earlier fix](the-unit-required-the-archive.md): a node still starts while the archive is away,
but a whole group no longer serves by itself then. A leap of a wall clock holds that replica for one reading of the epochs.

**What has no fix.** Hosts that never stand still, and reach neither the archive nor a survivor, get exactly the inputs of a chain whose archive is away. Any rule that stops the first stops the second, which is promised to move.
A pause of under 10 s counts as none, so that a restart does not stop such a chain either.

Later fixes cover [an emptied archive](woken-hosts-served-from-an-emptied-archive.md), [a recovery without the archive](a-recovery-without-the-archive-stopped-nobody.md) and [two gaps in the check](two-gaps-in-the-check-on-waking.md).

**Tests.** Those in `losing_every_disk::replacing::waking`, of which `replaced_hosts_that_never_paused_and_reach_no_witness_acknowledge_nothing` is expected to fail, and `the_ledger_is_forced_back_from_its_one_surviving_disk`.
