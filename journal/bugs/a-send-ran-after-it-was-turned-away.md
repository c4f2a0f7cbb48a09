# A send ran after its resend was turned away

- **Topic:** Wallets

**Found by** a model that tried to break [the fix for large commands](a-large-command-deposed-the-leader.md). That fix had brought in the first form below. Release 0.2.0 has the second.

**How it showed.** The log's followers were capped at 2.5 Mbit/s, and a batch of 3.5 MB was in doubt after 5 s. Its resend got `busy`, or `sender_backoff`, and then all 29 transactions ran.
The finder then showed the same with one payment and no narrow link, while the log's syncs took 6 s.

**Cause.** The log judges a send's deadline when the leader stamps the entry, and not when it commits. A node turned a resend away after a read of the committed entries, which waits for no write.

**A first fix** made every read of the log's end wait for an empty entry while a large entry was on its way. It rested on a replica noticing that, so it missed slow syncs. It also made pending reads wait.
A second model showed that it missed a queue of many large entries too, since a follower that trailed by one answered at once.

**Fix.** Before a node turns a send away for state or load, it has the log commit an empty entry, reads up to that, and looks for the transaction again. The entry is stamped after the resend arrived, and so after the first copy's deadline.
A copy that is ahead of it has committed, and one that is behind it is late, since the log's time never goes back. That holds whoever leads. The log's search for a node that is behind does the same.
If the entry does not commit, the resend is in doubt. Reads of the pending state and of statuses are plain reads again.

These are all the ways in which a send is turned away:

| Answer | What it rests on |
| --- | --- |
| `busy`, for any reason | The settled log |
| `nonce_too_low`, `nonce_pending`, `insufficient_funds`, `price_floor`, `sender_quota`, `sender_backoff` | The settled log. A send that passes these checks does not wait for it. |
| `refused` | A committed block that refused these bytes |
| The other reasons of -32003 | The bytes and the chain's parameters, which no amendment has changed |

**Rejected.** A read that waits for the leader's last entry would save the write. But each stamped batch reaches Raft on a task of its own, so the last entry need not be the last that was stamped.

**Tests.** `a_resend_is_not_turned_away_while_its_first_copy_waits_for_slow_syncs` and `a_resend_is_not_turned_away_while_its_first_copy_crosses_narrow_links` run on real processes.
`an_append_past_its_deadline_lies_before_the_settled_end_or_nowhere_whoever_leads` cuts the leader off. `no_send_is_turned_away_while_the_log_may_yet_commit_a_copy_and_reads_go_on` covers both kinds of rejection, and pending reads.

**Two bugs of that fix.** A model that tried to break it found both, and neither was released. One wallet's rejected sends made each replica store 151 empty entries a second, or 0.5 GB a day. A replica now starts them at most every 100 ms
(`rejections_cannot_make_a_replica_write_more_often_than_an_idle_leader`). And with stuck syncs a rejection was in doubt only after 17 s, by when viem would have given up. The log now gets 5 s, and then 2 s for a search
(`a_rejection_does_not_wait_for_the_log_until_its_wallet_has_given_up`). The finder's scripts then showed 7 entries a second, and a median of 7.3 s.

**Cost.** Such a rejection takes one commit longer, and up to 100 ms more if another has just been made. It is in doubt for as long as commits take over 5 s. Under load they share the entries of appends. There is one new call between nodes, `SettleLog`.
