# A distant prover never learnt a rotated key

- **Topic:** Links and followers

**Found by** a model that tested amendments from outside, over slow links.

**How it showed.** With provers 300 ms from the ledgers, no block committed after `rotate-key prover`, while every prover said that it was ready.

**Cause.** A prover gave each call for its terms a fixed second. It then signed under the old key, was distrusted for a minute, and did the same again.

**Fix.** Giving the call the whole proof's time would have mended the report, but not a chain with short proofs, where the end of the job cancelled the call. So the call now runs in a task of its own and outlives the job. Its limit comes from `Group::call_patiently`, which reuses the back-off that hedging already keeps for each kind of call: 2 s, doubling to 16 s. A link that is silent for over 4 s is closed anyway.

Making every call's limit grow was rejected. Some limits bound a wallet's wait, and those must end in "cannot tell" on time.

| Other calls to a group | Verdict |
| --- | --- |
| A follower's for a new ledger key; a relay's for the head; the log's report of its recovery; a verifier's objections, seals, keys and suspension; a builder's for confirmers, mandates, settled IDs and a late proof | They had 2 to 5 s, and are repeated until they succeed. They now grow. |
| An rpc node's checks of the head and of legs, lookups and sends | Left. A client waits, and is told that the node cannot tell. |
| Submissions, extensions, published proofs and archiving | Left. They have 10 to 30 s, within which each attempt's time already doubles. |
| Posts and leases at the table of jobs | Left at 3 s. They take one round trip and no write, and are sent afresh at each change. |

The limits between the replicas of one group were not reviewed here.

**Cost.** A proof still waits at most a second longer than usual for its terms. While Harrowgate is away, a prover goes on asking after its job has ended.

**Test.** `provers_that_are_far_from_harrowgate_learn_a_rotated_key`.
