# Proving while the state loads

- **Topic:** Builders and provers
- **Summary:** Blocks are proved while the state still loads.

## The problem

When every process dies, the head should move within one proof and 12 s of the restart, which is 27 s, with 50 million wallets at 30,000 transactions a second.
The table of jobs lives in the memory of the log's leader, and only a builder can post a block. A builder could do that only once it had loaded its state and executed up to that block. So the wait was a load and then a proof.

## The options

| Option | Verdict |
| --- | --- |
| Load faster | [That was done](starting-with-a-large-state.md), and its profile is flat. |
| Store the table of jobs in the log | Every post would be a write, for a rare event. |
| Have each prover remember its job | Blocks that waited for a prover would be missed, and a prover cannot tell that its block has committed meanwhile. |
| **A builder keeps its last post, and repeats it while it loads** | **Kept.** The table already holds a proof until a builder asks, so no call changed. |

It leaves out the blocks that Harrowgate has committed, so a builder that restarts alone takes no prover from the others for long. A stale post wastes one proof for each block, and decides nothing.
The stand-in needs only a header. A real prover would need the block's inputs kept with the post.

## Where the time goes

`scripts/time-starts workloads/faults/cold-start.toml --builders 1 --ledgers 3 --logs 3` ran once, on 32 idle cores of an AMD EPYC with AVX2. All 31 nodes and the generator shared them.

| After the restart | What happened |
| --- | --- |
| 20.3 to 23.0 s | The builder, a verifier and two rpc nodes had loaded their states. The other verifier began at 8 s, since its twin was not ready. |
| 23.5 to 25.0 s | The builder executed four committed blocks again. |
| 24.0 and 24.7 s | The rpc nodes were ready. |
| 25.6 s | The builder sealed the first block that had been in flight. |
| **25.8 s** | **That block committed,** and the next seven within 2.5 s. |
| 43.3 s | The first block that nobody had posted before the kill committed, one proof after it was sealed. |
| From 40 s | Payments that were sent then had a p99 of 17.14 s, on a floor of 17. |

Without the repeat, the first commit would have come a proof after 25.6 s, so at about 41 s. That is arithmetic from this run, since we did not run the earlier code.
The limit is now one proof, and what stands in the way is CPU: five loads shared one machine, where one alone took 6.2 s beside the running chain.

The bench found no broken promise, but called the run void, since 715,000 sends were turned away. That is about all that fell in the 24 s with no rpc node, and they ended just after those returned.
We did not keep their reasons. With 200,000 wallets at 1,000 a second, none was turned away.

**Test.** `blocks_in_flight_are_proved_while_a_restarted_builder_loads_its_state`.
