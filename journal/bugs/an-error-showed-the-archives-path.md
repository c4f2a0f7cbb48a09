# An error showed anybody the archive's path

- **Topic:** Restores and recoveries

**Found by** a model that triaged the open bugs, from a developer's lead.

**How it showed.** While the archive's folder was away, a read of an old block or an unknown hash on the public port got `cannot tell: the archive cannot be used:` and then the folder's whole path. A bucket's errors name its endpoint in the same place.

**Cause.** The history's error type has one text, for the log and for `kestrel status`, and the JSON-RPC error passed it through. Harrowgate's API had been given fixed words earlier, but the rpc node had not.

**Fix.** The JSON-RPC error has its own words for each kind, by an exhaustive match, so a new kind does not compile until somebody has chosen. The codes are the same. The cause is logged at most once a second, since anybody can repeat a failing read.
Changing the history's own text was rejected, because the operator needs the path.

**Other places.** A search of every error that a public port formats found two more: the disk's errors of past state and the index of wallets, and the message of a read that panics. Both now have fixed words.
Harrowgate's API gives only Raft's errors, which have no path. The page's roll call, `/ready` and the labels of `/metrics` have none either.

**Test.** `no_failure_of_storage_shows_a_caller_where_that_is`.
