# The log's leader checks signatures

- **Topic:** The log and its followers
- **Summary:** The leader checks every signature before it appends, so no block is lost for a forged record.

**The problem.** The log took an rpc node's word for each sender, and so did builders. Only verifiers checked. A forged record therefore ran in the builders' blocks, and a verifier's objection then cut the hold list there.
No verifier executes past such a record, so none could vouch for the order of what came after it, and [that order was lost](bugs/a-rebuilt-block-reordered-senders.md). One faulty rpc node could reorder honest wallets at will. Release 0.5.0 listed this as a known issue.

**Options.**

| Option | Why not |
| --- | --- |
| Keep the builder's reports of the order after the forged record. | Nobody has checked them, so a hostile builder with one rpc node could choose any order. |
| Have a verifier run the lost blocks with the forged record taken as true. | It needs a second execution at every verifier, and blocks are still lost for each forgery. Argued only. |
| Have every builder and rpc node check. | It costs each follower what it now costs one leader, on the machines that limit the rate. Argued only. |
| **Check once, at the log's leader.** | Chosen. No block is lost, so no order has to be kept. |

**The design.** The leader unpacks each append and checks its signatures as one batch, on a blocking thread, with at most all cores but one. It refuses the whole append, since no honest node sends a forgery, and names the sender in `kestrel status`.
"Forged" means just what it means to a verifier, so bytes that do not decode still pass and are refused by execution. The check is not replicated, so it needs no fork, and starts with the release.

Two things were seen while writing it. Callers probe the followers with whole appends, so a follower must not check them. And a check takes longer for a large append, so a node's next small one would overtake it, and its nonces would be queued. Each node's appends therefore leave the check in the order in which they came.

**What it costs.** These are five runs of `check_cost` on one core of an AMD EPYC with AVX-512, while other work overloaded the machine. They include unpacking.

| Transactions in an append | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs for each | 51 to 62 | 16 to 18 | 7.8 to 8.9 | 8.6 to 9.5 | 7.2 to 7.4 | 4.2 to 5.6 | 3.9 to 4.4 |

**A wrong guess.** The plan said under one core at 150,000 a second, from 2 to 5 µs a check. That holds only for appends of about a thousand. At 16 to 256, which is more likely with several rpc nodes, it is 1.1 to 1.4 cores.
Checking several nodes' appends as one batch could halve that, for a wait to gather them. It was not built. Neither a whole cluster's rate nor a processor without AVX-512 was measured.

**What stays.** Old logs have forged records, a leader of release 0.5.0 appends them during an upgrade, and a verifier must not trust the log for P4. So the code that voids a record stays, and the simulation's forger still gets past the leader in the seeded runs.
The tests on real processes now put their forgeries in through the call by which replicas forward commands.

**Tests.** `the_logs_leader_appends_no_forgery_and_names_its_author` uses real processes. `no_block_is_lost_for_a_forger_while_the_logs_leader_checks` replaces the test that was expected to fail, which asked the ledger for an order that nobody can know.
Every run of the simulation compares the leader's verdict on each append with who sent it.
