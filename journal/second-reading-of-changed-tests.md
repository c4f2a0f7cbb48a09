# A second reading of the changed tests, and of the arguments that a promise cannot be kept

- **Topic:** Testing
- **Summary:** What a second reader found in the tests that changed after 0.3.0, and in five arguments that a promise cannot be kept.

**By** a model that wrote none of the changes.

It read the diff of every test, harness and mock from release 0.3.0 to commit `0031df07`. It also compared the tests' names, and the bodies of those that had moved. Of about 1,490 names, 22 are gone.
Sixteen were renamed, split or merged, five went with the code that they tested, and one tested a promise that nobody can keep. It found no change that hides a fault of the product.

## Weaker than they needed to be

| Test | What had changed | What was done |
| --- | --- | --- |
| The independent check's `batches_answer_as_single_calls` | It took a hash and `already known` for equal. A recorded run still passed with every repeat in a batch doctored to get its hash, or to get another error code. | It compares whole errors again, and allows one hash for five of them. Both doctored records now fail, and the true one passes. |
| `a_first_send_to_a_far_log_is_settled_by_resending_it` | Any answer but a doubt settled the send, even a rejection of bytes that the log had. | It demands the hash or `already known`. |
| The log's `any_history_keeps_the_invariants` | Its seed was fixed, in a way that also overrode `PROPTEST_RNG_SEED`. | That variable works again. |
| The helper in `crowd.rs` | It rightly repeats only the calls that are in doubt. But it took `already known` for a doubt, and that answer now lasts until finality, which some tests pause. So it could fail by chance. | It takes that answer for acceptance. |

## Looser, with reason

| Test | Why it stands |
| --- | --- |
| The independent check's `refusals_have_a_cause` | It allows `earlier_transaction_refused` while a refused nonce is unused, as version 4 does. It still allows `nonce_gap` there too, so only the chain's tests would see the old reason return. |
| `contract_legs`: an allocation expires in 30 s, and not 10 s | That time is only for the set-up. The test still waits for the expiry, and stays within the hold time of 60 s. |
| `a_drill_that_begins_after_the_chain_has_stopped_does_not_take_its_place` | It no longer expects a second refusal, since the epoch records the operator's choice. It still finds the payment. |
| Five tests of the group's clock, and clusters under the fault injector | They have a true time source, without which a group now waits. `confirming_time` covers the default. |
| The log's test of the rate of rejections' writes | It demands 2.8 s for 30 entries, and not 2.9 s, since they now come in pairs. |
| Chain tests that let time pass in one silence | Version 4 excuses an outage, so they cut in every interval. `old_versions` keeps the silences for earlier versions. |

The five deleted unit tests chose among histories, some with wrong clocks. The search over epochs replaces them, and has wrong clocks too.
`pushing.rs` is stricter, with one attempt in place of three. So is the fault injector, which no longer lets a message through while one cut replaces another. The other changes are as strict as before, or stricter.

## Virtual time and the pool

**Virtual time cannot hide an injected fault.** The injector's slow and stuck syncs sleep, its links wait on timers, and a paused process is stopped. None of those holds the clock, and a fault's length is measured on the same clock as the timeouts that it should trip.
Only test binaries link the crate.

**It can hide a stall that the product causes itself.** The clock stands while the only busy thread waits for a real disk, and slows once there are over two busy threads for each core. So these tests no longer show a timeout that comes from a real sync on the wrong thread, or from a node that starves itself of CPU.
Clusters of real processes stay on real time, and can still show the second.

**The pool** runs every test and suite that the old script ran, with the same arguments and no retry. But each test sees four cores, and all but the disk crate's keep their files in memory. So CI meets slow syncs only where a test injects them, and never runs a node with a large machine's number of threads.

## The arguments

Except where a test is named, the counter-examples come from reading the code.

| Entry | That no system can keep the promise | The stated bound |
| --- | --- | --- |
| [Equal payments](equal-payments.md) | Confirmed. A wallet that ignores errors sends what a retry loop sends. | It holds and is tested for *sends* from one address. If the first payment is resent five times after it is final, the second payment gets the hash. |
| [The head beside a send](the-head-beside-a-send.md) | Confirmed. The read can go to a dead node, and the send to a live one. | It holds and is tested. It promises an answer, and not the true head: the node's own test gets block 0 while a peer has block 1. |
| [Estimates](forecasting-for-estimates.md) | Confirmed, by the transaction that arrives after the estimate. The search of 2^n cases shows only that a node cannot be exact, since it could refuse every estimate in an outage. | It holds if nothing is accepted meanwhile, as the manual says. Both scenarios are tested. |
| [Decay](bugs/status-passed-over-a-damaged-segment.md), and [its bound](a-second-store.md) | Confirmed. A byte that nothing reads changes no answer. | It was refuted, and has been mended. A new leader forgot a lost segment but kept the young age of the pass that had found it. With no record of a pass, unread segments were "0 s old". It now holds from the end of the first pass. |
| [The time after a reboot](a-second-opinion-on-the-time.md) | Confirmed, if there is no outside clock. | It holds for each reboot, but the manual's "never over 10 s ahead" was refuted. A short step asks no source, so two quick reboots give 18 s. `each_reboot_adds_at_most_ten_seconds_to_the_lead_of_the_time` shows that, and the manual is corrected. |

## Could the two breaks have been avoided?

**The answer to a resend: no.** Release 0.3.0 promised the hash to a first resend after 500 ms, and that is the very request that a second equal payment makes. Loops that follow its manual still end, with one exception.
A node keeps between 32,768 and 65,536 counts, so a program that resends more transactions than that in turn, and takes `already known` for a doubt, never gets a hash. It stays in doubt, which is safe.

**The replay of past logs: only by a guess.** The entry compares single requests, but web3.js follows its subscription with `eth_getLogs` for the same filter. A node could hold the replay for a second, and drop it if that call comes, much as it holds the head beside a send.
That would serve both kinds of program, until a late call brought the duplicates back, or a program's own search cost it the replay. Ethereum's meaning is the better choice. The break is silent, so its upgrade step matters.

## The planted bugs

At commit `5af2b862`, `tests/planted-bugs/run` caught all 23, including the seven whose patches had changed. The quick seeds found 19, and scenarios found the other four. Only one seed found `keep-refusing-what-a-block-includes`.
With no bug planted, the simulation's 90 tests passed. The script does not check that, and would count any failure as a catch.

`tests/planted-bugs/syncs` was not run. The text that each of its 25 removals looks for is still in the code.

## A later reading: shedding, mandates, early results and past state

A model that wrote none of these changes read each hunk that removes an assertion, a limit or a test. It read long hunks only in part, ran nothing, and did not read the changes to the search over epochs.

| Change | Verdict |
| --- | --- |
| A full node's resend no longer has to get `already known`, nor its rejection find another node's copy | Weaker, and follows the new promise: a shed send denies nothing. |
| Of 60,000 sends that wait for the log, 1 to 49,999 are taken | Loose. It is not tied to the stated bound. |
| The log's rejections are paced over 40 rounds, less those that cuts have earned | The difference could reach 0, and would then pass anything. |
| Two tests of resends append the first copy themselves | They no longer make a node's own send end in doubt. Their limits are the same. |
| The independent check lets a bank's wait double for each earlier lapse | Weaker. It counts every lapse that could have happened, and never halves, so late in a run only a recorded `closesBy` binds tightly. The simulation and the ledger's properties check the exact deadline, and are stricter than before. |
| The doctor skips up to six cases that a record lacks | A source of lies that stops early counts as one, however many follow it. |
| Each block's state root is checked by running it again, in place of its deleted diff | As strict in the tests' profile. It is a debug assertion, so a release build skips it. |
| Recovery is tested on each kind of lanes | Stricter where there are lanes. With none it passes and does not say that it skipped. |
| A test that hangs ends after 16 minutes, not 8, and suites get a larger share of the machine | Looser, but neither is an assertion. |
| The count of resends that get the hash, the distant node's answers, and when a flood may stop | Stricter. |
| The crowd takes `already known` for an acceptance; the doctor's false nonce; a drill's move with `--while-stopped`; the page's wait for a trie | As strict. |

Another model read the changes that came with business days. Two checks had become weaker: one chose replies by their ID, and one left out any update with no state. They now choose by method and by kind.
It also found that nothing tried a bank's new token before its approval, or an approval by the operator. Both are now tried.

## The last reading before release 0.4.0

The model that ran [the release's independent check](independent-check-of-release-0-4.md) read every hunk that removes a line from a test between commits `f2351298` and `44912005`, and the changes to the search over epochs since `5af2b862`.
For unit tests inside source files, it read only the assertions that were removed. It ran none of these tests, and found no change that hides a fault of the product.

| Change | Verdict |
| --- | --- |
| The search over epochs counts a history as given up once a fence has named it for a restore | A little weaker. It does so before the restore's claim succeeds, so a restore that fails still excuses that history's loss. `--replace` was already modelled in this way. The search over moves is new, and no seed or assertion has changed. |
| A hostile builder posts blocks in every third tick, where it gave orders in each | A little weaker, with reason: a quicker post would take back its own job. The limit on waits is the same, and one test now requires that the attack took provers. |
| A block that every prover has spoiled is tried again 2 s after each bad proof, and not just twice | It follows a change of design, and the count is still exact. |
| Four unit tests of the old scheduler of provers, and one of the batcher's wait | They went with their code. The limit on a job's blocks moved to the log's tests. |
| A caller of an earlier release is no longer told why it is refused | Weaker, since the two share no transport. That no handler runs is now asserted. |
| The simulation's provers take their jobs from the table | As strict. The new messages are lost, and renewals and assignments come again up to 20 s late. Every block of a post must have had its legs judged, where only a job's last block was checked. |
| The simulation's hold list takes its parameters from the operator's replies | As strict. Deadlines are still exact. |
| `a_verifier_goes_back_to_its_key_when_a_forced_ledger_undoes_a_change` waits for a commit before it pays | As strict. Neither the commit nor the payment can come without the old key, and the manual allows the doubt that it no longer meets. |
| The test of a prover that misses a rotation got a second prover after it timed out | That did hide a stall of a minute, for a time. The product was then fixed, and the case of a sole prover is back. Its sleep of 3 s does not show that the bad proof was refused, so on a busy machine it can pass without that. |
| `any_flipped_bit_or_torn_end_falls_back_to_the_block_before` lets a start reach the newest block | As strict. That block's hash and root must be the true ones, and the fallback is still required once the delta is gone. |
| The ledger's tests of rotations | Stricter. Each old case remains, two lost rotations now pass, and a broken line of handovers must not. |
| `a_relay_cannot_name_another_key` offers no handover | As strict, since a relayed head no longer has a place for one. |
| The ledger's tests of the archive wait until a call needs it; a starting rpc node refuses connections, and does not hang | Stricter. |
| `a_node_that_has_not_read_the_log_denies_nothing` waits 1.1 s after its send | As strict. The manual promises a head within that second. |
| `underpriced` in place of `invalid_transaction`; a filled transaction of type 0; a bad leg from a wallet of its own | As strict. |
| The verifier's check of the proof, and the wait of `two_of_seven_delay_one_block_by_a_moment…` | They were loosened for a design that was taken back, and are as they were. |
| The bench's stock wallets keep their address, and give up a payment whose fill is turned away | Another workload, and a lighter one in an overload, so its figures do not compare with earlier ones. Such a payment counts as turned away. |
| `a_clients_filters_count_against_its_share_after_a_restart_too` installs its filters in one batch, after it failed by chance | Stricter. The test was wrong, since each connection has a reserve. Its upper limit is the same, and it now has a lower one. |
| The bench asks for its closing receipts 128 at a time | As strict. It still reads each one. But nothing now shows that thousands of archived receipts at once all time out, and that is unchanged. |
| A restore can be repeated and timed on another build; the listings of every wallet are checked | As strict, and stricter. |

The first two were then tightened, and read again. The search gives a history up only once the restore's epoch is reserved, and the hostile builder posts in every tick.

## The reading before release 0.6.0

A model that wrote none of these changes read their diffs, and ran only the two tests for which that is said.

| Change | Verdict |
| --- | --- |
| `a_long_notification_reaches_a_front_once…` has 24 subscribers on a wider link, in place of one on a narrow link | It was weaker, since up to 11 more copies fitted in its time. It now counts the bytes that the node sends for each subscriber, which were under 1,000 against 1,280,000 for a copy. |
| `a_forged_record_does_not_reopen_a_finalized_hash` runs under version 5 | Weaker, and follows a change of design. Run under version 6 it fails, since the node pushes `accepted` for the finalized hash. Only a log's leader that lies can append such a record there. |
| The twelve tests of orders that lapse became five, and other tests empty the other folders before a forced start | They follow a change of design. A write after the order, two rival orders, a start that is killed at each sync, and the order's age are still tested. |
| The tests of lost objects of old IDs remove the parity too | As strict, and a new test loses each object alone. |
| `only_harrowgates_own_word_spares_a_block_its_deadline`; the refusal of `reopen` for a participant with no verifier; `private = false`; a listing's timestamps | Stricter. |
| `pay` says `allocation_missing` where it threw; the guide's programs say `paid`; the schemas' legacy send names a plain chain | As strict. The balances are still checked, and that send is still of type 0. |
| The test of recent IDs fills four times as many batches | As strict. It still passes one set of 114,000, and then two. |
| The gate's tests report half of the distance | As strict, since each earlier case with a distance demands that nothing is shed. |
| The executors' comparisons draw other sizes of layers; the trie's oracle moved | As strict. A layer of one entry is now drawn in only one of the two. |
| The proxy's test pauses the nodes only once every payment has been sent | As strict. Its author found that over HTTP/2 the held calls end at the proxy's timeout, as they did before, so there it shows less than its name says. |
| The gate's tests run each distance with one trip and with two, and one pins the allowance | Stricter. |
| The test of the beat keeps its pause; the archive's test damages a segment beside the load; a lease's test stores the claim before the grant | As strict. |
| The flood of every method repeats a request after HTTP 408 | A little weaker, since the repeat may meet less pressure. The bound on memory is the same, and any other reply that is not JSON fails. |
| The generator resends after 3 s and avoids nodes that are not ready; the workload of deadlines has 3 participants, not 40 | Lighter workloads, so their figures do not compare with earlier ones. |
