# A send behind a large entry ran after its resend was turned away

**Found by** a model that tried to break [the fix for large commands](a-large-command-deposed-the-leader.md), which had brought it in. It was never released.

**How it showed.** The log's followers were capped at 2.5 Mbit/s, and a batch of 3.5 MB was in doubt after 5 s. Its resend got `busy`, or `sender_backoff`, and then all 29 transactions ran.

**Cause.** The log judges a send's deadline when the leader stamps the entry, and not when it commits. A node turns a resend away on a search of committed entries. A leader whose entries stood still
used to lose its quick reads within a second, so the search queued behind the copy. That fix kept them quick for as long as a large entry moved.

**Fix.** While a large entry is on its way, a search of the log and a read of its end wait for an empty entry behind it.

**Test.** It has none yet. The finder's script now gets `already known` for every resend, in both of its forms.

**Cost.** Pending reads wait behind a large entry again. The rule still rests on a replica noticing that entries stand still. A read that waits for the leader's last entry would not, and has not been tried.

**Still open.** The finder also showed it with no narrow link, and log syncs of 6 s, on release 0.2.0 too. The fix above does not reach that case, since no large entry is moving.
