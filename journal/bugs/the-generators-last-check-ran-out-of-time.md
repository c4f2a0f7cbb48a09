# The generator blamed the nodes for its own deadline

- **Topic:** The operator's tools and the manual

**Found by** the load generator, in three of four runs under [overload](overload-on-four-cores.md).

**How it showed.** Every transaction had its outcome, and then `kestrel bench` reported a broken P4: `no rpc node answered`. The nodes were nearly idle, and were answering.

**Cause.** The generator was at fault. After the drain it asks about every send that was turned away while a copy was in doubt, and an overload leaves up to millions of those.
It sent one batch of 256 at a time, each on its next 10 ms timer, so it could never ask about more than 25,600 a second. All batches shared one deadline: the drain's end, or 30 s.

**Fix.** Each batch has the 30 s to itself, and leaves at once. Every such send is still asked about. While any transaction lacks an outcome, answers earn no more time, so a late outcome fails the run as it did.

**Tests.** `nodes_that_keep_answering_are_asked_to_the_end` and `silent_nodes_and_a_late_outcome_get_no_more_time` in `crates/bench/src/play/inquiries.rs`. Both fail with one deadline.

**After.** The overload of 30,000 a second with a drain of 90 s, which had failed, turned 3.1 million sends away. Its queries ended over 40 s after the drain's deadline, and found no violation.
`overload-four-cores.toml` and `builders-capped.toml` found none either. In all three, `busy` was the only unexplained refusal, under [the stricter classifier](a-long-doubt-excused-any-nonce-gap.md).

**Cost.** A run after a large overload can end later than its `drain_s`.
