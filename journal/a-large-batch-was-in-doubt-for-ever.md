# A large batch of sends was in doubt for ever behind a narrow link

**Found by** a model that tested slow disks and links from outside.

**How it showed.** With the log's links at 20 Mbit/s, none of a batch of 32 transactions of 125 KB was accepted in eight tries. Each try also cost the log its leader.

**Cause.** The rpc node sent up to 4 MiB as one call, which the log takes whole within 5 s or not at all. Every resend was the same call. The leader's link was full meanwhile, so it seemed slow.

**Fix.** After a large call goes unanswered, calls carry 128 KiB, so each resend gets some transactions in. They double again while their size adds little to the round trip.
Starting small was rejected, because it would put batches in doubt on long links that carry them well today.

**Test.** `a_batch_that_is_too_large_for_the_link_to_the_log_gets_through_when_it_is_resent`, in `crates/rpc`.

**Cost.** The first such batch is still in doubt, and can still cause an election. After an outage of the log under heavy load, calls take five round trips to regain their size.

**Left.** `slowness::a_large_command_over_equally_narrow_links_does_not_depose_the_leader`, in `crates/raft`, shows the election, and is expected to fail. These ways out were argued, and none was built:

| Option | Why not |
| --- | --- |
| Judge no leader while a large entry is on its way | A leader whose link alone is narrow would stay for as long as such entries come. Nothing measures a rival's width until it leads, which is why the tolerance grows instead. |
| Keep `leading` while parcels move | The batch crosses the leader's link three times, which at 20 Mbit/s takes 4.8 s of the 5 s that a send has. It would still be in doubt. |
| Start with small calls | The link is as full for as long, so the leader is judged the same. Only the first part of the batch would be answered. |
