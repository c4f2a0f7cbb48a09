# The bench reported breaches that were none

- **Topic:** The operator's tools and the manual

**Found by** a model that looked for the causes of the large runs' failed checks. It audited about 1.2 million transactions without the bench's checker, and found no fault in the chain.

| The report | Cause | Fix |
| --- | --- | --- |
| The backing, the gateway and the running hash do not reconcile, with several generators | Each waited until nothing was open, gave up in silence when its drain ended, and read the totals at different blocks while another was still paying. | The totals are read as of the block that `harrowgate_getBacking` names, and commits are folded up to it. The wait for the others is gone. |
| 32 and 37 edits outlasted `closesBy`, and 90 in a run at 150,000 a second | The large banks' statements were half read. A wait with no end counted as late once any other bank had a later line. | A wait with no end is judged only if its own statement was read past the deadline. |
| P8 was violated once: "both ledgers can be read at rest" | One flag stood for every closing read, and ten checks were then skipped with no word. | Seven readings fail separately, each with its reason. Each check names those that it needs, and is printed as `NOT CHECKED` without them. |
| P4 was violated by 446 open transactions | The drain was 5 s, and they waited 30 s for a missing nonce. | The drain goes on while anything ends. What is open is lost only once nothing has ended for 40 s and one floor. |
| `slow_execution` could not be applied to an rpc node | Its executing thread is named `driver`, and not `chain`. | The name depends on the role. |

## Closing checks that end

- **Statements.** One reader took the replicas in turn, with 2 s for each request. So each replica of a lost site cost it 2 s again and again, and a page that took longer was asked for at the same size for ever. It then had 30 s to catch up.
  Up to four readers now each stay with a replica until that fails, and double their patience after a failure. The wait lasts as long as lines keep coming.
- **Statuses.** Each shed send that had been in doubt cost a search of the archive. [Hardly any is in doubt now](../two-kinds-of-client.md#a-nonce-in-doubt).
- **Nine of 14 generators** once could not read the books at rest. We still do not know which read failed for them, since the report did not say. It would now.

**Tests.** `an_rpc_nodes_execution_can_be_slowed`, and those of `crates/verdict/src/check/evidence_tests.rs`.

**Cost.** A run in which something stays open takes up to two minutes longer. A generator that finishes first reads its books while the others' last payments are still being timed.
