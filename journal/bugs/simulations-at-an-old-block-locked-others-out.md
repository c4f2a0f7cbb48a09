# Two addresses that simulated at an old block locked others out of `eth_call`

- **Topic:** Admission and load

**Found by** a model that tested execution and state from outside.

**How it showed.** With 360,000 accounts paid since a block that was still in memory, a simulation there of 256 blocks with 60 overrides each took 6.7 to 7.7 s of CPU. It took 0.5 to 0.7 s at the latest block, and 0.2 s on release 0.5.0. Two addresses then held every worker, and 19 to 23 of a third client's 23 calls failed.

**Cause.** Each simulated block took back all that had changed since in each shard that it touched, hashed that, and threw the hashes away. Each of the 1,024 keys of an `eth_getProof` did the same.

**Fix.** A draft keeps the hashes above its pages, and the pages that it has written, and the next draft takes them over. A page that is missing is fetched from the version alone, so the shard may move on meanwhile. The keys of a proof share one copy in each shard.

We weighed three other ways by reading. To keep the whole sparse copy would hold nearly all of the state for one request. To copy each shard on its second write would do so too. A limit on a worker's time would free the workers, but fail the simulation.
No new limit was needed, since the blocks in memory bound what can be taken back, and one request now takes each leaf back twice at most.

The finder's simulation took 5.7 s of CPU in a release build before, and 22 of 23 calls failed. In a test build afterwards it took 1.0 s, and no call failed. Each is one run, on three cores of a busy machine.

**Test.** `a_line_of_drafts_on_an_old_version_takes_each_later_write_back_twice_at_most` counts the leaves. `drafts_on_drafts_keep_their_roots_while_the_shards_change_under_them` checks the roots against alloy's trie, and `proofs_of_an_old_version_take_each_later_write_back_once` the proofs.

**Cost.** A simulation holds the pages that it has written until it ends, at up to 12 KiB for each key. The chain's own writes take none of this code.
