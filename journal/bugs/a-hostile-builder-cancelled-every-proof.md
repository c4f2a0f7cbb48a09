# A hostile builder cancelled every proof

- **Topic:** Rules of the chain

[The table of jobs](../a-table-of-jobs.md) has since replaced the orders and claims below, and keeps their bound.

**Found by** a model that tested builders from outside. Release 0.2.0 has it too.

**How it showed.** A process with a builder's certificate asked each prover for its job, and cancelled that. It wrote no entry, so nothing barred it, and the head stood still.

**Cause.** Provers did not know who was calling, and builders believed that any job which the log announced would end in a proof. Cancelling was one of five ways to use that.

| A hostile builder | Now |
| --- | --- |
| Cancels another's job | A cancellation takes back only the caller's own order. The job stops when nobody wants it. A finished proof is withheld only from the builder that rejected it. |
| Keeps every prover busy with false blocks | A builder with no order of its own for the oldest unproved block [claims a turn](../../docs/architecture.md#provers-trust-no-builder), which the prover keeps for it. |
| Orders true blocks, and takes the order back | Watching a job makes a builder one of those that want it. If it cannot join, because the job never lasts or a false block names it, it claims a turn. |
| Orders a job under an honest one's name, without its earlier blocks | A prover says that it has started only if its job has every block of the order. |
| Tells Harrowgate that a proof starts late, so that a waiting edit empties the hold list early | Harrowgate believes that once between commits. |

A builder no longer waits for its rank to cancel, and the rule that it left later jobs alone is gone, since its word now binds only itself.

| Not chosen (argued) | Why |
| --- | --- |
| Only the builder that started a job may cancel it | A hostile one starts the true job first. |
| A builder's wish for a job ends after a silence | A hostile builder could then void the work of one that is slow or far away. |
| No cancellations | Every lost block and late copy would keep its prover for a whole proof. |
| Bar the builder | A prover cannot tell a false block from one that was lost, and so has no evidence. |

**Tests.** `hostile_orders`, in the simulation. `a_hostile_builder_cannot_stop_the_chain_by_cancelling_proofs` was expected to fail, and passes unchanged. Without claims, false orders made transactions wait for as long as they went on.
We first tried to show the early lapse as a halt. It voided proofs, but a simple attacker did not keep that up, so its test checks the rule itself.

**Cost.** An order has one more field, and Harrowgate one more bit. A lost block's job runs to its end if a builder that asked for it has died. A claim that is no longer needed can keep one prover from other builders for 5 s.
Under false orders only one honest job at a time is sure to run, and a transaction can wait for two more proofs, and for the seconds of a claim, until the operator removes that builder.

## Proving only some blocks

**Found by** a model that tried to break that fix. Its false jobs also proved every other true block. A builder claimed only the first run of unproved blocks, which was then one block,
so with 15 s proofs a wait reached 161 s and was still rising, against 48 s with false jobs alone.

**Cause.** We had made sure that the oldest block moves, and taken that for a bounded wait. One block for each proof is movement too. Looking for other ways to that pace gave four more.

| A hostile builder | Longest simulated wait before | Now |
| --- | --- | --- |
| Proves every other block | 101 s | A claim is for every block that lacks an order of the builder's own, across any gaps. |
| Honestly proves the oldest block alone, again and again, so that nobody claims | 47 s | Any block that ended over a proof's time ago is a reason to claim. Each has its own timer. |
| Orders false blocks under more load than one job holds | 68 s | A builder claims as many provers as the blocks need, and stays with those that keep a turn for it. |
| Gets the last block of an honest job proved first, so that its builder cancels it | One more proof | A job goes on until all its blocks are proved. |
| Orders a job of any number of blocks, each of which puts two records in the log | | A prover takes at most 128. |

The attacks lasted 52 s, or 80 s for the third, with proofs of 5.5 s. All now stay within the old limit of two more proofs and a claim, which is 20.35 s there.
Our first fix let only claims cross gaps. In one of 27 longer runs a wait reached 23 s, when an ordinary order could spend a turn on part of the blocks. Every order now crosses proved blocks.
Crossing those that are being proved as well changed the orders in an outage, and failed `requests_that_keep_failing_slow_down` by one request.
Claiming for every block that waits at all would be simpler, but honest builders would then claim whenever provers are short. We did not try it.

**Tests.** In `hostile_orders`, these failed without the fix: `a_hostile_builder_cannot_make_waits_grow_by_proving_every_other_block`, `a_hostile_builder_cannot_make_waits_grow_by_proving_one_block_at_a_time`,
`false_jobs_make_no_queue_under_a_load_that_needs_several_provers`, `a_job_goes_on_when_only_its_last_block_is_proved_elsewhere`, `a_prover_takes_no_job_of_more_blocks_than_can_be_in_flight` and
`no_mix_of_true_and_false_jobs_makes_waits_grow`, which draws its orders at random.

**Cost.** Honest builders also claim when there is more gas to prove than the provers can take. A hostile builder still gets every other turn at each prover, so the bound needs a load under half of what they can prove.

The same model asked whether the limit of one early lapse between commits could bar an honest builder after two outages. By the code it cannot, since only a verifier's objection bars. The second outage can cost one proof more.
