# A large batch of sends was in doubt for ever behind a narrow link

- **Topic:** Links and followers

**Found by** a model that tested slow disks and links from outside.

**How it showed.** With the log's links at 20 Mbit/s, none of a batch of 32 transactions of 125 KB was accepted in eight tries. Each try also cost the log its leader.

**Cause.** The rpc node sent up to 4 MiB as one call, which the log takes whole within 5 s or not at all. Every resend was the same call. The leader's link was full meanwhile, so it seemed slow.

**Fix.** After a large call goes unanswered, calls carry 128 KiB, so each resend gets some transactions in. They double again while their size adds little to the round trip.
Starting small was rejected, because it would put batches in doubt on long links that carry them well today.

**Test.** `a_batch_that_is_too_large_for_the_link_to_the_log_gets_through_when_it_is_resent`, in `crates/rpc`.

**Cost.** The first such batch is still in doubt. After an outage of the log under heavy load, calls take five round trips to regain their size.

The election had [a fix of its own](a-large-command-deposed-the-leader.md).
