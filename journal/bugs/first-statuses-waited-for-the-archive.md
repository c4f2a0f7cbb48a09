# New subscriptions waited for others' reads of the archive

- **Topic:** Wallets

**Found by** a model that read [the fix for crowded lookups](subscriptions-filled-the-lookups.md), as a lead.

**How it showed.** While four subscriptions waited for a hung archive, a fifth from the same address, for 32 fresh transactions, got no status until they had failed. That takes 3 s, and by the code a slow archive could hold it for a minute.

**Cause.** A subscription kept its turn in the budget for first lookups while it waited for the archive.

**Fix.** That turn covers only memory and the disk. The hashes that need the archive then wait in a budget of their own.

**Test.** `subscriptions_that_wait_for_the_archive_hold_up_none_that_does_not`.

**Cost.** Those hashes are looked for twice on the disk.
