# Why some tests failed only now and then

- **Topic:** The operator's tools and the manual

**Found by** the project's CI, which never retries a test. Each failure below came once or twice, on a busy machine. Three were the product's.

| Test | Whose fault | Cause |
| --- | --- | --- |
| `replaced_hosts_that_run_on_beside_an_emptied_archive…` | The product's | [One stray write made an empty folder the archive](one-stray-write-seeded-an-empty-archive.md). |
| `a_restored_ledger_settles_no_old_id…` | The product's | [`reopen` trusted a report from before a copy](reopen-trusted-a-report-from-before-a-copy.md). |
| `the_archive_has_a_tokens_replacement…` | The product's | An answer took an earlier upload for a later one. |
| `work_waits_for_the_beat_unless_that_is_paused` | The test's | It took ten minutes to pass. |
| `history_outlasts_the_window…` | The test's | It damaged an object too late. |
| `no_method_lets_a_client_fill_a_nodes_memory…` | The test's | It did not repeat a request that had come too slowly. |

**The token's replacement.** The answer waited for a round of uploads that had begun no earlier than the request, by the clock. [The tests' clock](../virtual-time.md) stands still while threads wait for a core, so the round of the change before could have the same time. A real clock does that only if it is coarse. Rounds are now numbered. On four crowded cores, 2 of 60 runs failed before that, and none of 120 after.
A strict comparison would have been safe too, but a tie would then have cost 2 s. The first guess was that the test had listed a file just before its rename.

**The beat.** It looked like a hang or a spin in the pool. But the test gives its pool a beat of 600 s, and that was its running time. Its pause ended when it returned, the worker began another nap, and stopping a pool waits for its workers. A node's beat lasts milliseconds, and so does that wait. The test now keeps its pause.

**The damaged object.** The test damages the log's first archived segment, and expects the leader to mend it before the replicas drop theirs. It did so after a load, and the window is 30 s. If the load takes longer, the segment has been dropped already, and nobody can mend it. The damage is now done beside the load, once the second segment is stored. This cause was found by reading, since the run's files were gone.

**The slow request.** While other requests wait for memory, a body that stalls for 250 ms gets status 408 and a line of text, which the test read as JSON. A starved test is such a sender. It now repeats after that status, and after no other. The log shows only that the text began with "t", so it may have been the text of status 429, which still fails the test and is now shown.

**The merged run.** `runs_are_merged_and_mended…` failed once under `cargo test`. It deletes the archive's large object, and waits for the leader to store it again. The log of that run shows that its restore had undone the merge, and that the ledger had merged again.
So the archive had two large runs, and the test presumably deleted an object of the one that nothing used. It now deletes the newest. The failure was not reproduced. A second reader found the test as strict as before.

**Not explained.** `a_forced_start_that_was_killed_half_way_ends_at_the_next` failed once and left no log. It then passed 42 times in a row on crowded cores.
`bodies_that_stop_short_take_little_memory` and `large_batches_on_many_connections_turn_no_payment_away` each had a payment fail while the whole machine was stalling.

**A test that could not fail.** When the gate's allowance for distance was doubled, its tests halved the distance that they reported, in every case. They then passed with an allowance of one, two or three trips. Each case now runs with work that takes one trip and two, and a new test measures what a distance adds to the wait in an overload. A trip of 300 ms adds 0.6 s. With an allowance of one trip or three it adds 0.3 or 0.9 s, and the test fails.
