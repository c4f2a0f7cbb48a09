# A subscription that waited for the archive held up its socket's others

- **Topic:** Banks

**Found by** a model that tested the ledger from outside.

**How it showed.** With the archive hanging, a live subscription had its update after 9.7 s, when another on the same socket failed.

**Cause.** A socket's subscriptions take turns to render, and one kept its turn while it fetched.

**Fix.** It reads the disk in its turn. If only the archive has the updates, it gives the turn up, fetches them, and takes another. Always fetching first would have let each of a party's 256 subscriptions keep a page that no budget counts, so a party may have only two such pages.

**Test.** `archiving::a_read_that_waits_for_the_archive_holds_up_no_subscription_and_ends_with_its_token`.

**Cost.** A party's subscriptions to archived updates wait for each other, also across its sockets.
