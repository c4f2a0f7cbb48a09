# Subscriptions skipped final refusals

- **Topic:** Wallets

**Found by** two models that tested faults and the archive from outside.

**How it showed.** After a restart, a pause or an outage of the archive, `outcomes` and `transactionStatus` left out final `nonce_used` refusals, with no error. One run lost 600 of 600.
A replay at the same node lacked them too.

**Cause.** A record whose nonce is spent may be a later copy of an old transaction, and only a search of the history can tell. A block in memory had one list for "is a copy" and "may be a copy".
If the block became final before the search ended, the message went out without the refusal, and the doubt was dropped with the open entry. A doubt that was settled in time still never had its `refusing` pushed.

**Fix.** A block keeps three values for each outcome: first, repeat and doubted. `outcomes` settles a block's doubts before it renders the message. A status subscription gets a doubted refusal marked as such, and searches beside its other work, so that
no fresh status waits for the archive. Each waits 30 s, and then ends with the error. The tracker announces a withheld `refusing` once its doubt is settled, and a doubted refusal now counts as its sender's debt.
If the nonce was still free in the oldest state in memory, only the blocks since are searched, so an ordinary race for a nonce needs no archive at all.

**Rejected.** One queue of final doubts for the whole node would have had to keep their blocks in memory for as long as the archive is away.

**Tests.** `doubting` in `crates/rpc/tests/node`.

**Cost.** While the archive is away, a refusal at an old nonce holds up `outcomes` at that block, and ends the subscriptions that match it after 30 s.
