# The journal

Each file in this folder records one [design decision](#decisions): the problem, the options, what was measured and what failed. Each file in `bugs/` records [one bug](#bugs): who found it,
how it showed, its cause, the fix and its test. The README lists the bugs that [are still open](../README.md#known-issues).

An entry describes the product as it was when the entry was written, sometimes in older words. [The manual](../README.md#documentation) describes it as it is.

| In older entries | Now |
| --- | --- |
| The door | Admission, and the validation of a transaction |
| A draft | The pending block |
| Parked | Queued |
| Rehearsal | Speculative execution |
| The tap | The fault injector |

## Adding an entry

Begin the file as below, and run `python3 scripts/write_journal_index.py`. The topic is one of the headings of the index. A bug needs no summary.
When a later entry overturns an earlier one, add the third line to the earlier one. If only a part was overturned, say which.

```markdown
# Pacing the draft

- **Topic:** Legs and the hold list
- **Summary:** Under load, delay execution so that denials arrive before their transactions.
- **Overturned by:** [hold-list](hold-list.md)
```

<!-- scripts/write_journal_index.py writes the rest of this page. -->

## Decisions

### Legs and the hold list

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-commit-of-64000-legs](a-commit-of-64000-legs.md) | A commit carries no legs, settles them at once, and writes their records in slices. |  |
| [a-late-block-keeps-its-start](a-late-block-keeps-its-start.md) | A block that opens late gives up most of its grace if it then refuses none of its own transactions, so a short stall or a freeze expires nothing. |  |
| [an-edit-waits-for-two-calls](an-edit-waits-for-two-calls.md) | The spacing that saves CPU at the highest rates took an edit's p99 from 22 to 37 ms. A chain that is not busy now does without most of it. |  |
| [cheap-rewinds](cheap-rewinds.md) | Keep rewound transactions as speculations, so that running them again is cheap. | [hold-list](hold-list.md), [executor-interface](executor-interface.md) |
| [deadlines](deadlines.md) | Harrowgate enforces one time to settle, with a mark that never falls and a cut-off for each block. | [a-recovery-refuses-what-it-cannot-prove](a-recovery-refuses-what-it-cannot-prove.md), for what a restore spares |
| [denials-in-the-log](denials-in-the-log.md) | Execute as if every leg were held, and rewind when a denial arrives in the log. | [hold-list](hold-list.md) |
| [edits-on-notice](edits-on-notice.md) | Show builders each edit first, and apply it where their predictions knew of it. The lead's calls go on one stream. |  |
| [feeds-from-harrowgate](feeds-from-harrowgate.md) | Harrowgate streams the hold list to every follower, and its open allocations to builders. |  |
| [first-decisions](first-decisions.md) | The log stamps and cuts, builders have no leader, legs are held before the proof, and a hash has one outcome. | Signed denials: [hold-list](hold-list.md). The gateway's check of every ID: [gateway-table](gateway-table.md). The rule for restarts: [bad-disk-rule](bad-disk-rule.md) |
| [gateway-table](gateway-table.md) | The gateway remembers 65,536 IDs, and Harrowgate denies any older repeat. |  |
| [hold-list](hold-list.md) | Harrowgate judges legs in the order of execution, on one hash-chained list that every node follows. |  |
| [holds-and-edits](holds-and-edits.md) | An edit that waits is three fields of its allocation, not a queue. | How holds are keyed and when they end: [hold-list](hold-list.md) |
| [ledger-commit-stall](ledger-commit-stall.md) | Keep the work of a large commit out of the way of banks' edits. | That a commit is written in its own entry: [a-commit-of-64000-legs](a-commit-of-64000-legs.md) |
| [leg-policies](leg-policies.md) | Hold each leg, instead of rebuilding blocks or capping the legs in flight. | That the other two stay: [one-home-for-the-holds](one-home-for-the-holds.md) |
| [one-home-for-the-holds](one-home-for-the-holds.md) | The ledger's rules are a crate with named forks, and one module owns the hold list. |  |
| [pacing-the-draft](pacing-the-draft.md) | Under load, delay execution so that denials arrive before their transactions. | [hold-list](hold-list.md) |
| [returns-refills-and-denials](returns-refills-and-denials.md) | A return is a linked deposit, a refill is the repayment put back, and refused draws are counted at the commit. |  |
| [slow-proofs](slow-proofs.md) | Each lapse of the holds doubles the hold time, until a block commits on time. |  |
| [texts-in-any-language](texts-in-any-language.md) | The gateway checks for exact UTF-8, and keeps its old code as a base. |  |
| [the-builders-copy](the-builders-copy.md) | A builder predicts Harrowgate's answers from its own copy of the book. |  |
| [waiting-for-the-builder](waiting-for-the-builder.md) | After a wrong prediction, banks' edits queue briefly until the builder has caught up. | After how many: [a-commit-of-64000-legs](a-commit-of-64000-legs.md). From version 6: [edits-on-notice](edits-on-notice.md) |
| [what-an-estimate-reveals](what-an-estimate-reveals.md) | An estimate shows neither a balance nor a freeze, unless the owner opts in. |  |

### The chain's rules

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-cheaper-expiry](a-cheaper-expiry.md) | One tree of pointers to senders holds the tombstones, so an expiry takes an eighth of the memory and about half of the time there, and no hashed rule changes. |  |
| [amendments-at-a-block](amendments-at-a-block.md) | Harrowgate schedules whole parameters by block number, and its heartbeat carries what roles without blocks need. |  |
| [an-income-for-heavy-work](an-income-for-heavy-work.md) | An eighth of a core is free for heavy work, and paid gas earns more. Long transactions run on another thread. |  |
| [base-fee](base-fee.md) | The base fee is 7 wei, and what it burns goes to the operator. |  |
| [block-rules](block-rules.md) | A block is full by its own state, early nonces queue under one bound, and burning cash is refused. | Timestamps and empty blocks: [block-timestamps](block-timestamps.md). Senders' gas budgets: [deferring-heavy-work](deferring-heavy-work.md) |
| [block-timestamps](block-timestamps.md) | A block's time comes from its end, and every interval has a block. |  |
| [blocking-wallets](blocking-wallets.md) | Blocked wallets are one account's storage, and execution checks revm's journal of transfers against a copy in memory. |  |
| [deferring-heavy-work](deferring-heavy-work.md) | Heavy transactions wait for the start of the next block, so payments do not wait for them. | The budgets: [an-income-for-heavy-work](an-income-for-heavy-work.md) |
| [four-limits-that-no-simpler-rule-ends](four-limits-that-no-simpler-rule-ends.md) | Why credit, an order by price and limits for drawers were not built. |  |
| [metering-work](metering-work.md) | Count work in measured time, since gas does not measure it. |  |
| [named-forks](named-forks.md) | Version 1 runs apart, later changes are named flags, and seeded traffic pins old blocks. |  |
| [standard-contracts](standard-contracts.md) | The rules install the contracts that Ethereum's tools expect, from their published bytecode. |  |
| [tombstones](tombstones.md) | A refusal leaves a tombstone until its nonce is spent, so that no copy can run. |  |
| [version-7](version-7.md) | Commit 709bc6a5 counts as a release, so four later changes of the rules moved to version 7, and a recording of that commit guards the rest. |  |

### Builders and provers

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-cold-start](a-cold-start.md) | Blocks are proved while the state still loads. |  |
| [a-hostile-builder-with-true-entries](a-hostile-builder-with-true-entries.md) | A standby also extends a list that grows too slowly, and its call may overlap the list. |  |
| [a-table-of-jobs](a-table-of-jobs.md) | Provers lease jobs from one table in the memory of the log's leader, and builders no longer schedule them. |  |
| [builder-turns](builder-turns.md) | Builders take turns with no election, and provers announce their own work. | Who leads: [hold-list](hold-list.md). When to seal: [naming-ends](naming-ends.md) |
| [keeping-track-of-provers](keeping-track-of-provers.md) | Give a block its second prover as soon as one is spare, and ask silent provers what they are doing. |  |
| [mandates](mandates.md) | A participant names deputies. Seals are checked at every commit, and Harrowgate remembers each absence. |  |
| [naming-ends](naming-ends.md) | A builder names a block's end when it opens, by when it expects a free prover. |  |
| [provers-per-block](provers-per-block.md) | Prove each block twice while provers are spare. |  |
| [round-trips-between-sites](round-trips-between-sites.md) | A payment pays for three commits and one round of confirmations, since the leaders gather at one site. Confirming before the proof was quicker, but weakened a promise. |  |
| [sealing-first](sealing-first.md) | Other nodes let the lead builder seal a large block first. | [layers-and-speculation](layers-and-speculation.md) |

### Execution and state

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-cache-before-the-allocator](a-cache-before-the-allocator.md) | Each thread reuses its last small blocks. jemalloc and snmalloc were no faster. |  |
| [a-cheaper-trie](a-cheaper-trie.md) | An update works on 128 changes at a time. The counts of owners stay. |  |
| [a-profile-guided-build](a-profile-guided-build.md) | A script builds with a profile. Link-time optimisation did not pay. |  |
| [batch-signatures](batch-signatures.md) | Verifiers check signatures in batches, against the keys in the log. | The sum: [cheaper-verifiers](cheaper-verifiers.md) |
| [buckets-that-split-later](buckets-that-split-later.md) | Buckets of 48 leaves keep a wallet under 150 bytes, at a cost to blocks in flight. | Overturned by [state-in-place](state-in-place.md) |
| [cheaper-verifiers](cheaper-verifiers.md) | Signatures are summed on vector lanes, a participant's second verifier executes nothing, and one participant runs the reference code. |  |
| [execution-speed](execution-speed.md) | Where execution's time goes, and why reading ahead was first left out. | Reading ahead: [rate-on-dedicated-machines](rate-on-dedicated-machines.md) |
| [executor-interface](executor-interface.md) | The rules run over one interface, with a serial executor as the reference. |  |
| [fresh-memory](fresh-memory.md) | Keep memory touched and ready, since fresh pages slowed a run's first blocks. | Touching it ahead: [layers-and-speculation](layers-and-speculation.md) |
| [hashes-that-were-made-twice](hashes-that-were-made-twice.md) | The EVM reuses the hashes that found a token's balances. |  |
| [idle-cost](idle-cost.md) | Small processes use no huge pages, and genesis is built in slices. | Giving memory back: [what-an-edit-costs](what-an-edit-costs.md) |
| [lanes-for-avx2](lanes-for-avx2.md) | Keccak and the curve arithmetic are generic over AVX-512 and AVX2. |  |
| [layers-and-speculation](layers-and-speculation.md) | Writes go to immutable layers that other threads speculate on, and a block is sealed while its child runs. | The layers: [waves](waves.md) |
| [learnt-paths](learnt-paths.md) | Legs and token transfers replay a recorded run of revm under guards, and stale speculations are mended. | Mending: [waves](waves.md) |
| [packed-leaves](packed-leaves.md) | Small leaves share a bucket, which is hashed whole. |  |
| [past-state](past-state.md) | Run each finalized block again off the pipeline, and store the value that each write replaced. |  |
| [rehearsing-transactions](rehearsing-transactions.md) | Other threads execute transactions speculatively for the one that executes the chain. | Its structure: [executor-interface](executor-interface.md). The state that it reads: [layers-and-speculation](layers-and-speculation.md) |
| [rooflines-of-a-large-state](rooflines-of-a-large-state.md) | What a start with 100 million wallets must cost. |  |
| [rooflines-of-the-executing-nodes](rooflines-of-the-executing-nodes.md) | What a builder, a verifier and an rpc node must cost, and where their time went. |  |
| [sender-recovery](sender-recovery.md) | An rpc node recovers eight senders at once, and falls back to the library. |  |
| [starting-with-a-large-state](starting-with-a-large-state.md) | Each range of keys has its own thread and its own peer, and the tries are spliced. |  |
| [state-in-place](state-in-place.md) | Versions of the state share one copy, in shards, and older ones read through undo lists. |  |
| [state-trie](state-trie.md) | State is a copy-on-write trie, whose versions share nodes. | Overturned by [state-in-place](state-in-place.md) |
| [sums-that-share-a-division](sums-that-share-a-division.md) | Signatures are summed in affine buckets on the lanes, and polls use that sum. |  |
| [the-cost-moved-to-the-replicas](the-cost-moved-to-the-replicas.md) | Followers take up to a quarter less CPU than in release 0.5.0, and the ledger and the log about a third more. |  |
| [verdicts-after-a-log-recovery](verdicts-after-a-log-recovery.md) | A saved or taken verdict counts only until the log is next forced. |  |
| [waves](waves.md) | Other threads plan transactions on shared cells, and one thread does only their arithmetic. |  |
| [where-the-time-goes](where-the-time-goes.md) | Runs at full size on many machines: each phase, what the machines did, and the limit. |  |
| [whole-numbers-in-doubles](whole-numbers-in-doubles.md) | Curve arithmetic in doubles gained a sixth on a processor that never runs it, and nothing on one that does. |  |

### Replication

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-late-replica](a-late-replica.md) | A replica that is later than its own best serves feeds only as a last resort. | It now compares itself with its peers: [slow-leaders](slow-leaders.md) |
| [a-load-made-every-leader-slow](a-load-made-every-leader-slow.md) | A leader is compared with its followers at their recent worst, so stalls that take turns cause no election. |  |
| [a-profile-of-the-replicas](a-profile-of-the-replicas.md) | The replicas' profile is flat, since each wake-up finds cold caches. Four small changes, and why huge pages, a link order and a prewritten log are not in. |  |
| [a-registry-of-banks](a-registry-of-banks.md) | Banks are numbered in order of admission, and never removed. |  |
| [a-second-opinion-on-the-time](a-second-opinion-on-the-time.md) | After every machine has rebooted, the time steps only if a named HTTPS server or the operator agrees. |  |
| [a-starved-leader](a-starved-leader.md) | A replica that is kept from running again and again reports those stops, so such a leader is replaced. |  |
| [a-step-in-the-ledgers-memory](a-step-in-the-ledgers-memory.md) | Scans fill the tables' block cache for good, so the cache has 64 MiB. |  |
| [a-version-for-the-cluster](a-version-for-the-cluster.md) | The active version is replicated, and the operator activates it once every node has promised to support it. |  |
| [an-election-after-a-lost-site](an-election-after-a-lost-site.md) | The silence that ends a leader follows the usual round trips, the longest log stands first, and a far voter holds its answer back until it agrees. |  |
| [an-encoding-that-can-grow](an-encoding-that-can-grow.md) | Calls and new Raft commands use postbag's slim format. |  |
| [bad-disk-rule](bad-disk-rule.md) | A quorum is a majority that vouches for its disks, or else every voter. |  |
| [bootstrapping-once](bootstrapping-once.md) | Only an operator starts a chain from genesis, and only once. |  |
| [bytes-written](bytes-written.md) | Write fewer bytes, since Raft's syncs queue behind them. | For the log: [segment-files](segment-files.md). For the history: [history-in-files](history-in-files.md) |
| [calls-that-can-block](calls-that-can-block.md) | Blocking calls stay off a replica's main threads, and heartbeats replace a leader that is partly frozen. |  |
| [changing-a-groups-size](changing-a-groups-size.md) | A group changes by one voter, growth is done when every voter has heard of it, and a group of fewer than three grows only if told to. |  |
| [connections-on-the-wrong-thread](connections-on-the-wrong-thread.md) | Answers were slower than in 0.1.0 because Raft's connections had moved off its thread. |  |
| [copying-a-replica](copying-a-replica.md) | A replica that is far behind copies files, not rows. |  |
| [cost-of-an-entry](cost-of-an-entry.md) | What a Raft entry costs, and how that cost and the tail of an answer were cut. |  |
| [failed-syncs-and-copies](failed-syncs-and-copies.md) | A start trusts nothing in the page cache, and serving a copy never stops its source. |  |
| [finding-the-leader](finding-the-leader.md) | A caller tries other replicas beside a silent leader, and knows whether its call was sent. | A budget for those calls: [health-and-hedges](health-and-hedges.md) |
| [formats-for-amendments-mandates-and-jobs](formats-for-amendments-mandates-and-jobs.md) | Specified, and not built. |  |
| [frames-in-place-of-grpc](frames-in-place-of-grpc.md) | Calls between nodes are frames on one stream, since a gRPC call touched far more code than its work. |  |
| [going-on-after-a-halt](going-on-after-a-halt.md) | One command lets a halted group go on with its running replicas. |  |
| [group-clock](group-clock.md) | A group's time runs on monotonic clocks, and slews towards a majority's wall clocks. | The limit of 15 minutes: [a-second-opinion-on-the-time](a-second-opinion-on-the-time.md) |
| [holes-in-the-tables](holes-in-the-tables.md) | Marks in the tables reveal writes that a damaged journal has lost. |  |
| [ledger-leaving-version-1](ledger-leaving-version-1.md) | The ledger applies old entries exactly as 0.1.0 did, until an upgrade entry. |  |
| [marks-were-deleted-at-a-logout](marks-were-deleted-at-a-logout.md) | A replica checks its mark four times a second, makes it again if it was deleted, and reports that. |  |
| [old-disk-rule](old-disk-rule.md) | A restarted replica counts only after it has rejoined, which survives one bad disk. | [bad-disk-rule](bad-disk-rule.md) |
| [one-round-trip-for-a-read](one-round-trip-for-a-read.md) | A replica at the reader's site asks the leader and the voters at once, and a fill shares one round with its forecast. |  |
| [one-slow-connection](one-slow-connection.md) | Parcels avoid a connection that is slow, and followers keep the log that a running voter lacks, so a lost site needs no copy of the tables. |  |
| [recoveries-that-show](recoveries-that-show.md) | Banks see a forced recovery of the ledger as they see a restore. | Their numbers: [recovery-numbers-came-from-the-operators-clock](bugs/recovery-numbers-came-from-the-operators-clock.md) |
| [replication-layer](replication-layer.md) | Both groups share one replication layer, with their state in checkpointed tables. | Copies: [copying-a-replica](copying-a-replica.md). Elections: [slow-leaders](slow-leaders.md) |
| [restores-that-show](restores-that-show.md) | A restore raises a generation, never reuses a number, and stays closed for review. |  |
| [rows-with-random-keys](rows-with-random-keys.md) | Rows with random keys gather in a buffer before they are sorted into a table. | For the log: [log-without-an-index](log-without-an-index.md) |
| [sharing-wake-ups](sharing-wake-ups.md) | Periodic work keeps to common ticks, and an entry wakes fewer threads. What each change gains, and what did not pay. |  |
| [slow-leaders](slow-leaders.md) | Replicas compare each other, and a majority deserts a slow leader. |  |
| [tail-of-an-answer](tail-of-an-answer.md) | The tail of an answer came from threads waking together, not from the disk. |  |
| [warm-connections](warm-connections.md) | Under load, idle connections to far replicas get padding in doubling bursts, so that a new leader carries the full rate at once. |  |
| [what-a-replica-pays-for](what-a-replica-pays-for.md) | The replicas pay for messages. Their roofline, and what wider batches and slower loops gain and cost. | The linger is gone: [sharing-wake-ups](sharing-wake-ups.md). |
| [what-an-edit-costs](what-an-edit-costs.md) | The ledger keeps to a beat, answers notices from memory, and keeps its lock off the path of each request. |  |
| [what-the-stores-assume](what-the-stores-assume.md) | What replication assumed of its libraries, and what they really do. | Half-written records: [failed-syncs-and-copies](failed-syncs-and-copies.md) |

### The log and its followers

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [archived-state](archived-state.md) | A log replica archives the state when two followers' copies agree, under twenty names that it reuses. |  |
| [checking-appends-together](checking-appends-together.md) | Under load, the leader gathers appends for 8 ms and checks their signatures as one. |  |
| [checkpoints](checkpoints.md) | Followers restart from their own checkpoints, and join from a peer's snapshot. |  |
| [execute-or-receive](execute-or-receive.md) | An rpc node executes the chain itself, instead of receiving results. |  |
| [fan-out](fan-out.md) | In a large cluster, one level of rpc nodes relays the feeds. | Trust in relays: [signed-feeds](signed-feeds.md) |
| [followers-and-lost-history](followers-and-lost-history.md) | A follower keeps checking that both groups still have what it has read. |  |
| [health-and-hedges](health-and-hedges.md) | A node that is behind or stuck is not ready, and hedged calls have a budget. | Builders, feeds and readiness: [judging-against-peers](judging-against-peers.md). Large requests: [copies-of-large-requests](bugs/copies-of-large-requests.md) |
| [judging-against-peers](judging-against-peers.md) | Feeds race their sources, a standby pings the lead, and an rpc node sheds only if no peer keeps up. |  |
| [ledger-history](ledger-history.md) | The ledger archives its history as one stream of records, and keeps only digests. A command states its time in its ID. |  |
| [log-cuts](log-cuts.md) | The log cuts only while it owes a block, so an idle chain makes none. | [log-without-an-index](log-without-an-index.md), [block-timestamps](block-timestamps.md). Its clock: [group-clock](group-clock.md) |
| [log-hash-index](log-hash-index.md) | The log takes each hash once, and only its leader reads the index. | [log-without-an-index](log-without-an-index.md), [tombstones](tombstones.md) |
| [log-without-an-index](log-without-an-index.md) | The log takes any number of copies and cuts for ever; old entries keep their old rules. |  |
| [read-index](read-index.md) | A linearizable read asks a vouching majority for its ballots, and writes nothing. |  |
| [retention](retention.md) | A segment is dropped only when the archive is known to hold it. |  |
| [segment-files](segment-files.md) | Records lie in compressed batches, in segment files that are written when entries apply. | The second write: [written-once](written-once.md) |
| [signed-feeds](signed-feeds.md) | A follower takes nothing from a relay that its source did not sign. |  |
| [the-ledger-from-the-archive](the-ledger-from-the-archive.md) | A snapshot and the Raft entries after it rebuild the ledger, and an audit goes on from the last. | Its slots, and the choice of a history: [a-drill-took-over-the-archive](bugs/a-drill-took-over-the-archive.md) |
| [the-log-from-the-archive](the-log-from-the-archive.md) | The open segment goes to the archive every 2 s, and segments' names form a chain. | Its names: [a-late-upload-broke-the-tail](bugs/a-late-upload-broke-the-tail.md). Linking by listed names: [manifests](manifests.md) |
| [the-logs-leader-checks-signatures](the-logs-leader-checks-signatures.md) | The leader checks every signature before it appends, so no block is lost for a forged record. |  |
| [written-once](written-once.md) | Segments point into the Raft log's files, and large appends travel on several connections. |  |

### Wallets and the public ports

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-backlog-after-an-election](a-backlog-after-an-election.md) | A queue at the gate may also hold what its server has lately fallen short of its usual pace. |  |
| [a-backlog-at-the-wallets](a-backlog-at-the-wallets.md) | Behind an expired backlog, a sender with open transactions is rejected and not shed, since no order of taking its resends could undo their pile. |  |
| [a-batch-is-judged-in-order](a-batch-is-judged-in-order.md) | One function keeps a batch's order, a rejection is confirmed before anything passes it, and a shed send stops the rest. |  |
| [a-cheaper-handshake](a-cheaper-handshake.md) | The public port uses aws-lc without P-384, tickets and ALPN. |  |
| [a-connection-without-buffers](a-connection-without-buffers.md) | Read small, plain requests without hyper, and give it the connection at the first that is not. |  |
| [a-crowd-of-stock-wallets](a-crowd-of-stock-wallets.md) | New connections, and the calls that begin a payment, reach the request threads a few at a time. | Its figures for an overload: [a-bench-that-flattered](a-bench-that-flattered.md) |
| [a-fence-without-a-clock](a-fence-without-a-clock.md) | A rejection commits a mark and then a barrier, which voids abandoned appends. | Its pause and spacing: [rejections-in-one-commit](rejections-in-one-commit.md) |
| [a-full-node-after-a-stall](a-full-node-after-a-stall.md) | After a minute without proofs, waiting stock wallets kept a one-core rpc node full for minutes. We saw late answers and no wrong one, but the checks never finished. It is not fixed. | [waiting-wallets-kept-a-node-full](bugs/waiting-wallets-kept-a-node-full.md), which has the cause and the fix |
| [a-gate-steered-by-delay](a-gate-steered-by-delay.md) | Shed a send for the cost of its hash, when the time to append or to execute would be too long. Light callers pass a full gate. |  |
| [a-header-for-web3](a-header-for-web3.md) | Leave the latest block's hashes out only at a URL that asks for it. | [wallets-beside-large-blocks](wallets-beside-large-blocks.md) |
| [a-lost-site-and-a-sudden-load](a-lost-site-and-a-sudden-load.md) | The election after a lost site took under a second, and replication to the distant voter took the rest. The gate excuses no pause at the start of a load. Neither was changed. | [warm-connections](warm-connections.md), for the slow link |
| [a-payer-that-may-be-on-a-copy](a-payer-that-may-be-on-a-copy.md) | A new `Payer` bounds the nonces of the attempts that its store may lack, and trusts the store once its own attempts have finally taken all below that. |  |
| [a-private-chain](a-private-chain.md) | Tokens and rights decide what each wallet and bank can read. |  |
| [a-proxys-connection-is-many-clients](a-proxys-connection-is-many-clients.md) | The port resets streams and keeps an account for each client of a proxy, and HAProxy speaks HTTP/1.1 to it. |  |
| [a-request-for-a-few-microseconds](a-request-for-a-few-microseconds.md) | The port speaks HTTP/2 itself, a connection counts its own reserve, and a front gathers reads of accounts. |  |
| [a-result-before-the-block](a-result-before-the-block.md) | Report the pending block's results as events, and take one back only when execution fails to repeat it. |  |
| [a-stock-watcher-after-a-restore](a-stock-watcher-after-a-restore.md) | A node can keep stock viem from skipping events and from taking another payment's receipt, but each remedy breaks it in plain use, so both bugs stay open. |  |
| [a-subscriber-that-catches-up](a-subscriber-that-catches-up.md) | `outcomes` can list only some senders, and a node keeps the lists of its last large blocks in memory. |  |
| [a-verdict-never-changes](a-verdict-never-changes.md) | `settle` and `pay` are one pure state machine in each language, which ends only on what can never change. |  |
| [an-rpc-node-behind-fronts](an-rpc-node-behind-fronts.md) | An rpc node leaves signatures to the log, overlaps its index's cache misses, and sends a front each long message once. |  |
| [backlog-of-resends](backlog-of-resends.md) | Banks take turns, and the newest request goes first once the line is stale. | Now part of [one-admission-layer](one-admission-layer.md) |
| [borrowing-an-index](borrowing-an-index.md) | Manifests commit to their hashes, so a new rpc node can check a peer's index. |  |
| [closing-the-door](closing-the-door.md) | Under overload, admission turns away a growing share of sends. | Resting after a rewind: [hold-list](hold-list.md). The rest: [a-gate-steered-by-delay](a-gate-steered-by-delay.md) |
| [cost-of-a-stock-payment](cost-of-a-stock-payment.md) | Share an estimate's barriers and a block's reply, pass the router by, and keep recovering senders only when asked. |  |
| [equal-payments](equal-payments.md) | A repeat gets `already known` at any age, and only a client that keeps resending gets the hash. |  |
| [errors-that-clients-recognise](errors-that-clients-recognise.md) | Keep the codes, and use the words that stock clients match. |  |
| [estimates-that-hold](estimates-that-hold.md) | An estimate applies the chain's own rules, and covers inner calls and the next block. | What it compares: [estimates-with-other-effects](bugs/estimates-with-other-effects.md) |
| [expired-backlogs](expired-backlogs.md) | No rule for cut-offs can catch up while an expiry costs twice a payment, so rpc nodes take no send behind an expired backlog. |  |
| [filters-for-a-null](filters-for-a-null.md) | A filter on the node's disk spares nearly every `null` the archive. |  |
| [first-outcomes](first-outcomes.md) | An rpc node reports only a hash's first outcome, with no index in the log. | When it looks a hash up: [history-in-files](history-in-files.md) |
| [following-on-an-rpc-node](following-on-an-rpc-node.md) | Open transactions lie in log order, are checked only on demand, and reach the history through several threads. |  |
| [forecasting-for-estimates](forecasting-for-estimates.md) | In an outage, estimates and nonces run the waiting transactions under two scenarios, and guess nothing. |  |
| [four-crates-and-one-request](four-crates-and-one-request.md) | The rpc node is four crates, and a call's caller and freshness are an argument. |  |
| [front-nodes](front-nodes.md) | A front asks rpc nodes self-contained questions over one session each, so that failing over is asking again. |  |
| [hearing-of-income](hearing-of-income.md) | A payee follows the index of wallets, with a cursor that names a block. |  |
| [history-in-files](history-in-files.md) | An rpc node keeps a window of block files, and reads the rest from the archive against hashes that it computed itself. |  |
| [holding-calls-for-receipts](holding-calls-for-receipts.md) | Hold a receipt's call at a URL for wallets, and not by default, until the transaction is 25 s old. |  |
| [isolation-within-a-second](isolation-within-a-second.md) | A node tells a partition from an election by whether either group's majority answers. |  |
| [no-read-on-a-guess](no-read-on-a-guess.md) | Without Harrowgate, a read waits for what every other rpc node has shown. A failed poll gets HTTP 429, for ethers. |  |
| [one-admission-layer](one-admission-layer.md) | One layer shares every public port between its clients. |  |
| [one-party-against-the-rest](one-party-against-the-rest.md) | What one wallet or bank could take from the others for free. | Holds: [hold-list](hold-list.md). Gas budgets: [metering-work](metering-work.md). Replies and floods: [one-admission-layer](one-admission-layer.md), [refusals-as-debts](refusals-as-debts.md) |
| [one-verdict-for-a-send](one-verdict-for-a-send.md) | A send has one verdict and one deadline, and no rejection is given unconfirmed. |  |
| [outcomes-before-the-commit](outcomes-before-the-commit.md) | A subscriber can get a block's lists while it waits for its commit, and then only its hash. |  |
| [overrides-and-simulations](overrides-and-simulations.md) | Calls, estimates and simulations share one overlay, and Harrowgate is asked after each simulated call that makes legs. |  |
| [paying-by-an-id](paying-by-an-id.md) | A payment has one live attempt at a time, in a store that only adds records. | [a-verdict-never-changes](a-verdict-never-changes.md), for how a store is made |
| [paying-once](paying-once.md) | A payment keeps its nonce until every copy is finally refused. |  |
| [payout-ids-need-an-underscore](payout-ids-need-an-underscore.md) | A new payout ID needs an underscore, and nothing guesses what spreadsheets do. |  |
| [reads-that-never-go-back](reads-that-never-go-back.md) | A read waits for a shared check of Harrowgate's head, or is marked stale. | At a node that knows it is behind: [old-answers-from-a-cut-off-node](bugs/old-answers-from-a-cut-off-node.md). After a failed check: [no-read-on-a-guess](no-read-on-a-guess.md) |
| [recipes-for-alloy](recipes-for-alloy.md) | alloy gets four functions to copy, which are built outside the workspace. |  |
| [refusals-as-debts](refusals-as-debts.md) | A sender owes for its refused bytes, and backs off before the log stores more. |  |
| [refusals-that-a-rebuild-includes](refusals-that-a-rebuild-includes.md) | Sealing a block takes back the lost refusals of the transactions that it includes. |  |
| [rejections-in-one-commit](rejections-in-one-commit.md) | The fence pauses only while appends are being voided, and the leader earns its rounds. |  |
| [repeated-sends](repeated-sends.md) | A quick repeat of a send gets `already known`, not its hash. | How a node knows: [repeats-named-by-the-log](repeats-named-by-the-log.md). [equal-payments](equal-payments.md) |
| [repeats-named-by-the-log](repeats-named-by-the-log.md) | The log remembers a few seconds of fingerprints, so a send waits for no feed. |  |
| [resends-in-line](resends-in-line.md) | A client that repeats a large backlog has it taken in the order in which it was first shed, which needs no signature and follows the nonces. |  |
| [rpc-cost](rpc-cost.md) | Where an rpc node's time goes, and which savings were kept. |  |
| [rpc-reads-and-the-driver](rpc-reads-and-the-driver.md) | Reads are served without holding up the thread that executes. | Hashes in a gap of the history: [first-outcomes](first-outcomes.md) |
| [splitting-the-rpc-node](splitting-the-rpc-node.md) | The node is split by job, and the half that faces wallets asks the chain only through one batched backend. |  |
| [suggested-prices](suggested-prices.md) | Suggested prices change with time, so a payment that is signed again has a new hash. |  |
| [the-client-keeps-the-bytes](the-client-keeps-the-bytes.md) | Ship transports for viem, ethers and web3.py, since only a client can tell a retry from a second payment or the next poll. |  |
| [the-gate-when-a-site-is-lost](the-gate-when-a-site-is-lost.md) | Sends wait out an election in the order of their arrival, a batch takes one trip to the log, and nothing that the gate does while it sheds leaves room unused. |  |
| [the-head-beside-a-send](the-head-beside-a-send.md) | A node that is behind holds a failing read of the head, and answers it beside a send. |  |
| [the-send-path](the-send-path.md) | The roofline of a send and of the generator, cheaper recovery, and several generators. |  |
| [turned-away-under-faults](turned-away-under-faults.md) | Why wallets were turned away or refused after faults, and which of that was right. |  |
| [wallet-index](wallet-index.md) | Keep whole rows of each wallet's transactions and transfers on the node's own disk, in order from block 1. |  |
| [wallets-beside-large-blocks](wallets-beside-large-blocks.md) | Blocks at `/wallet` list nothing, and at the plain URL the call for an open transaction waits. |  |
| [what-a-send-promises](what-a-send-promises.md) | Every error of a send but "in doubt" means "not accepted". | How a node knows: [first-outcomes](first-outcomes.md). Two answers: [repeated-sends](repeated-sends.md) |
| [when-a-private-chain-says-null](when-a-private-chain-says-null.md) | A `null` must neither take back what its caller has seen, nor tell a hidden transaction from an unknown one. |  |

### Operating

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-caught-failure-after-a-restore](a-caught-failure-after-a-restore.md) | A block's record has a digest of each call that could hide a failure. After a restore, a call whose effects would differ fails, and spends its nonce. |  |
| [a-lease-from-the-archive](a-lease-from-the-archive.md) | A group serves only under a lease from either store, and a takeover waits it out. It replaces six guards against old hosts. |  |
| [a-manual-for-newcomers](a-manual-for-newcomers.md) | The manual has six parts by reader, CI runs the guides' own commands, and tables are generated. |  |
| [a-quick-devnet](a-quick-devnet.md) | Run the real roles with 20 ms blocks, and let the log rest while nothing is open. |  |
| [a-recovery-refuses-what-it-cannot-prove](a-recovery-refuses-what-it-cannot-prove.md) | Ending a review expires every old record, but for an unbroken run of blocks that are proved to have been final. It holds on every chain. |  |
| [a-report-could-hide-a-refusal](a-report-could-hide-a-refusal.md) | Reports of refusals only add, and only Harrowgate's own record rules a block out. Only the operator can say where a lost history ended, and a review searches the first store when the second is gone. |  |
| [a-second-officer](a-second-officer.md) | An approver from genesis agrees to each pay-in and pay-out, and the audit reads all statements up to one moment. | Its lost token, and upgraded chains: [appointing-an-officer](appointing-an-officer.md) |
| [a-second-store](a-second-store.md) | Decay is bounded by the age of the oldest check, and mended from a second store. |  |
| [amounts-that-iso-cannot-write](amounts-that-iso-cannot-write.md) | Genesis can refuse fine amounts. Elsewhere camt fails, or on request books the steps between rounded balances. |  |
| [an-id-for-each-store](an-id-for-each-store.md) | Only a place with an ID gives a lease. An ID is two objects, so no stray write can make one. |  |
| [appointing-an-officer](appointing-an-officer.md) | The deployment's authority appoints an officer. Takeovers need both officers, and every privileged act is a row. |  |
| [archiving-is-judged-by-progress](archiving-is-judged-by-progress.md) | Ages are computed when the status is read, so work that hangs fails. |  |
| [audit-and-page](audit-and-page.md) | The audit counts for itself and reconciles two records, and the page stays cheap. |  |
| [blocks-on-request](blocks-on-request.md) | A new rpc node fetches the old block that a client asks for, ahead of the rest of its gap. |  |
| [certificates-that-expire](certificates-that-expire.md) | Nodes reread their keys, and an authority is replaced in three steps, with new keys. |  |
| [closing-a-day](closing-a-day.md) | A close records each party's place and balance, and any replica writes a statement from those in pages. |  |
| [copies-and-late-epochs](copies-and-late-epochs.md) | A nonce in the log tells it from copies of its disks, and a forced log records where it left its parent. |  |
| [devnet-processes](devnet-processes.md) | How a devnet runs a thousand processes on one machine, on ports that stay free. |  |
| [draining](draining.md) | On SIGTERM each role hands over through the mechanism that already replaces it when it fails, and one command says when the next host may go. |  |
| [drills-and-old-copies](drills-and-old-copies.md) | A drill is a reserved generation, and `--not-before` allows no slack. |  |
| [each-bank-rejoins](each-bank-rejoins.md) | After a restore, the review goes on for each party until it has acted, and `reopen` freezes the banks that have not. |  |
| [edits-wait-for-the-approver](edits-wait-for-the-approver.md) | After a recovery, a bank's revocations are held, and apply only if the approver vouches for the token that made them. |  |
| [epochs](epochs.md) | The archive records each restore and forced recovery as an epoch, and a command stops only the epochs that it names. |  |
| [init-holds-no-secret](init-holds-no-secret.md) | `init` takes only hashes and public keys, version 6 ends first keys, and nothing is served below version 5. |  |
| [keys-after-a-restore](keys-after-a-restore.md) | `reopen` replaces the secrets that cost nothing to replace, and waits for each other key that the archive or a verifier shows to have changed. |  |
| [manifests](manifests.md) | A restore reads the newest head of a tree of pages, and lists only what came after it. |  |
| [merging-the-manual](merging-the-manual.md) | The manual has one page for each job, and leaves internals to the code's comments. It missed its target size. |  |
| [moving-the-archive](moving-the-archive.md) | Both places are marked, and each call looks for a new mark after it acts. |  |
| [naming-what-an-epoch-replaces](naming-what-an-epoch-replaces.md) | `--replace` is optional, and a claim without it stops nobody. | That the flag is optional: [woken-hosts-still-served](bugs/woken-hosts-still-served.md) |
| [object-store-audit](object-store-audit.md) | An object is missing, damaged or unreadable, or the store is away; no failure is an empty folder. |  |
| [old-ids-in-runs](old-ids-in-runs.md) | Rows that only grow move to immutable runs, which are archived once, and which a replica uses before it has fetched them. |  |
| [one-owner-for-a-lease](one-owner-for-a-lease.md) | A group that cannot show that it is the one which last held the lease bids for it, and waits 25 s for a running owner to answer. |  |
| [one-way-to-recover](one-way-to-recover.md) | A restore and a forced recovery follow one rule. |  |
| [output-that-nobody-reads](output-that-nobody-reads.md) | A node never waits for its output to be read. It drops the oldest lines, since the newest say why it stopped. |  |
| [rebuilding-a-lost-part](rebuilding-a-lost-part.md) | An rpc node makes the same bytes again, and leaves its catalog alone. |  |
| [recording-refusals-at-the-seal](recording-refusals-at-the-seal.md) | An rpc node records each block's refusals when it seals it, on its disk and in the archive. The review follows those records' parents, and refuses a gap. |  |
| [rotating-service-keys](rotating-service-keys.md) | A rotated key is derived from the key of genesis and a replicated salt, and only a replica can name it. |  |
| [slow-commands](slow-commands.md) | Which commands are slowest, and why the audit keeps its own check of signatures. |  |

### Testing

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-bench-that-flattered](a-bench-that-flattered.md) | The bench follows viem call for call, and slows a builder from outside. It has the baselines of release 0.5.0 under an overload and with a site lost. |  |
| [a-debian-package](a-debian-package.md) | One script packs the guided binary for Debian, and restarts nothing. The dashboard's queries run against a real Prometheus. |  |
| [a-sweep-of-outages](a-sweep-of-outages.md) | Each outage is played against nodes that have only 1.5 times the CPU that they need, since an idle node recovers from anything. | [a-backlog-at-the-wallets](a-backlog-at-the-wallets.md), for the causes of the misses |
| [checking-contract-legs](checking-contract-legs.md) | The bench plays and checks legs whose terms depend on execution. |  |
| [checking-from-outside](checking-from-outside.md) | Which of that check's assumptions stopped holding, and what replaced them. |  |
| [checking-release-0-4](checking-release-0-4.md) | The release's other checks, and the tests that still failed by chance. |  |
| [ci-needs-slack](ci-needs-slack.md) | A small cluster needs about one core by the clock, so the pool runs two on four cores and not three. |  |
| [excuses-that-excused-too-much](excuses-that-excused-too-much.md) | The independent check excuses a changed answer only by a loss that Harrowgate has published, and that had a cause. |  |
| [fault-injector](fault-injector.md) | One injector makes bad links, bad syncs, wrong clocks and power cuts. |  |
| [faults-on-processes](faults-on-processes.md) | Links are cut inside the node, with no need for root. | [fault-injector](fault-injector.md) |
| [independent-check-of-release-0-4](independent-check-of-release-0-4.md) | A model that wrote none of the release listed its promises, and checked records of clients against them. |  |
| [independent-check-of-release-0-6](independent-check-of-release-0-6.md) | No loss and no wrong outcome, balance or receipt in 23 million judgements, but 6 of 12 scenarios failed a lesser check. |  |
| [independent-check-of-version-2](independent-check-of-version-2.md) | What that check needed for protocol version 2, and found there. |  |
| [independent-check](independent-check.md) | A check that knows only the documents and the public interfaces, and what it found. |  |
| [load-generator](load-generator.md) | The generator is cheap enough to share a machine with the cluster. |  |
| [no-send-behind-a-shed-nonce](no-send-behind-a-shed-nonce.md) | While callers like it are being shed, a send behind a missing nonce is shed too. |  |
| [one-pool-of-tests](one-pool-of-tests.md) | CI runs every test and suite as one pool, each in its own namespaces. |  |
| [one-record-of-who-is-heavy](one-record-of-who-is-heavy.md) | Each client and connection has one record, with a score for each of four resources. The budgets stay apart. |  |
| [second-reading-of-changed-tests](second-reading-of-changed-tests.md) | What a second reader found in the tests that changed after 0.3.0, and in five arguments that a promise cannot be kept. |  |
| [simulating-the-hold-list](simulating-the-hold-list.md) | The simulation plays contract-made legs, liars and forgers. |  |
| [simulation](simulation.md) | One seeded simulation drives the real state machines. | Its wallets and checks: [simulating-the-hold-list](simulating-the-hold-list.md) |
| [sites-in-the-bench](sites-in-the-bench.md) | The bench plays sites and their faults, and measures what a lost one costs. |  |
| [tests-of-the-known-issues](tests-of-the-known-issues.md) | Run the scripts of the known bugs again, and give each bug that stays open a test that is expected to fail, and that can never fail CI. |  |
| [tests-on-a-host-that-stalls](tests-on-a-host-that-stalls.md) | Tests failed by chance because they judged one look just after a stall, so the harness now repeats what a client would, and excuses a first look only after a stall that it has measured. |  |
| [the-queues-behind-the-turnstile](the-queues-behind-the-turnstile.md) | The 8 s were in the generator and in Tokio's queues. A full chain or rpc node now turns new payments away, and the end of a stall does not. |  |
| [turning-a-wallet-away](turning-a-wallet-away.md) | A refused fill gets the prices alone, the line is kept short, and a busy node slows its waiting wallets' polls. |  |
| [two-kinds-of-client](two-kinds-of-client.md) | A workload chooses a load balancer with patient wallets, or impatient clients, and neither gives up a nonce that is in doubt. |  |
| [two-real-builds](two-real-builds.md) | CI upgrades to a second build that a script makes from this source, and compares the formats with a record of the last release. Every message travels as a struct. |  |
| [virtual-time](virtual-time.md) | The nodes' tests run on a clock that leaves out waits for a busy machine. |  |

### Measurements

| Entry | Summary | Overturned by |
| --- | --- | --- |
| [a-bench-of-a-hundred-million-wallets](a-bench-of-a-hundred-million-wallets.md) | Addresses in batches, balances of the touched wallets, and PSS. |  |
| [a-lost-site-at-a-high-rate](a-lost-site-at-a-high-rate.md) | On 28 machines, losing the leaders' site at 100,000 a second went from +19 s to under +1.8 s with nothing shed. At 150,000 it went from +94 s to between +2.7 and +10.5 s, which misses the target. |  |
| [a-nation-on-many-machines](a-nation-on-many-machines.md) | A hundred million wallets at three sites, and why wrong predictions limit the rate at a distance. |  |
| [baseline](baseline.md) | The first complete version, against which later ones are timed. |  |
| [fifty-thousand-on-one-machine](fifty-thousand-on-one-machine.md) | Why 50,000 transactions a second were first missed on one machine. | The design that it proposed: [hold-list](hold-list.md) |
| [figures-of-release-0-1](figures-of-release-0-1.md) | Release 0.1.0 and the builds before it, on one machine. |  |
| [figures-of-release-0-4](figures-of-release-0-4.md) | Every run of that release beside the older figure. The runs found three faults. |  |
| [figures-of-release-0-6](figures-of-release-0-6.md) | Every run of release 0.6.0 beside 0.5.0 on one machine. It commits about 1.4 times as much, but no run of five minutes held its rate, and stock wallets miss their targets. |  |
| [figures-of-releases-0-2-and-0-3](figures-of-releases-0-2-and-0-3.md) | The runs of those releases that the manual no longer carries, on one machine and on many. |  |
| [figures-of-single-features](figures-of-single-features.md) | The full tables behind the short figures that the manual gives beside each feature. |  |
| [figures-over-time](figures-over-time.md) | Earlier figures, commit by commit. |  |
| [floods-and-faults-on-eight-cores](floods-and-faults-on-eight-cores.md) | The first timings of floods and machine faults under version 2, and what they missed. | Floods: [an-income-for-heavy-work](an-income-for-heavy-work.md) |
| [many-machines](many-machines.md) | What only separate machines showed, such as both of a block's proofs at one site. |  |
| [one-machine-waits-for-its-disk](one-machine-waits-for-its-disk.md) | One machine sheds because its one disk stalls about every 40 s. Checkpoints now write half as much, which does not end the stalls. |  |
| [rate-on-dedicated-machines](rate-on-dedicated-machines.md) | With a machine for each node, one executing thread limits the rate. |  |
| [the-highest-rate-of-one-machine](the-highest-rate-of-one-machine.md) | One machine's rate and CPU beside 0.3.0's, and the profile behind each miss. |  |
| [the-rate-on-thirty-machines](the-rate-on-thirty-machines.md) | Parts that each carry 400,000 a second make a cluster that carries about 200,000, and why. |  |
| [what-the-fixes-of-recoveries-cost](what-the-fixes-of-recoveries-cost.md) | At 50,000 a second, recording each call's effects and the other fixes up to `a42433f0` cost nothing that three runs could show. |  |

## Bugs

### Restores and recoveries

- [A backup brought back a payment that a forced log had lost, and it was made](bugs/a-backup-brought-back-what-a-forced-log-had-lost.md)
- [A backup failed when its source died during the download](bugs/a-backup-died-with-its-source.md)
- [A backup alone gave back no receipts of its window](bugs/a-backup-without-its-receipts.md)
- [A backup restored a chain that could never move](bugs/a-backup-without-the-state.md)
- [`confirm-epoch` on an empty store started a second chain](bugs/a-confirmation-started-a-second-chain.md)
- [A consent covered what nobody had seen](bugs/a-consent-covered-what-nobody-had-seen.md)
- [A segment that was cut short at a restore could not be put back](bugs/a-cut-segment-could-not-be-put-back.md)
- [A drill, or a restore that was given up, took over the archive](bugs/a-drill-took-over-the-archive.md)
- [A dry run, or a start that failed, converted an earlier release's folder](bugs/a-dry-run-converted-the-folder.md)
- [One failed read voided a review's grant in silence](bugs/a-failed-read-voided-the-grant.md)
- [A final call at the end of a restored log expired](bugs/a-final-call-at-the-end-of-a-restored-log-expired.md)
- [A restore expired a payment that first became final after a forced log](bugs/a-final-payment-expired-behind-a-forced-log.md)
- [A forced ledger sent the second store nothing](bugs/a-forced-ledger-sent-the-second-store-nothing.md)
- [After a forced recovery of the log, a block was dated ahead](bugs/a-forced-log-dated-a-block-ahead.md)
- [A forced log let an expired payment run](bugs/a-forced-log-let-an-expired-payment-run.md)
- [A forced log was paired with blocks of the records that it had lost](bugs/a-forced-log-was-paired-with-the-old-ledger.md)
- [A forced recovery that lost nothing reordered blocks](bugs/a-forced-recovery-reordered-blocks.md)
- [A forced replica that died was outvoted by the history that was given up](bugs/a-forced-replica-was-outvoted.md)
- [A restore dropped the blocking of a former account for fees](bugs/a-former-fee-account-went-free.md)
- [A front waited for good for a fence that the chain had forgotten](bugs/a-front-waited-for-a-forgotten-fence.md)
- [A held send said "accepted" after a recovery had lost it](bugs/a-held-send-outlived-its-acceptance.md)
- [A backup that was killed between its renames blocked the next](bugs/a-killed-backup-blocked-the-next.md)
- [A forced start that was killed half way beat a later order](bugs/a-killed-forced-start-beat-a-later-order.md) (overturned by: The fix: [one-way-to-recover](one-way-to-recover.md))
- [A late upload, or a second copy, broke the log's archived tail](bugs/a-late-upload-broke-the-tail.md)
- [A ledger on old disks served before it looked at the archive](bugs/a-ledger-on-old-disks-served-before-it-looked.md)
- [A restarted follower checked the log by its length alone](bugs/a-log-that-regrew-unnoticed.md)
- [One lost piece lost all later history, and the restore exited with 0](bugs/a-lost-piece-lost-all-later-history.md)
- [With a history's snapshot lost, a token that it ended can be installed again](bugs/a-lost-snapshot-hides-ended-tokens.md)
- [One missing old segment cost a restore every later block](bugs/a-missing-segment-cost-all-later-blocks.md)
- [A move of the archive that missed one host went unseen](bugs/a-move-of-the-archive-missed-a-host.md)
- [A move of the archive that misses every rpc node goes unseen](bugs/a-move-of-the-archive-missed-the-rpc-nodes.md)
- [A participant's old key came back, and nobody had been warned](bugs/a-participants-old-key-came-back.md)
- [A private chain could stay shut for good after a restore, and `status` passed](bugs/a-private-chain-stayed-shut-after-a-restore.md)
- [A reclaimed token was acknowledged before the archive had it](bugs/a-reclaimed-token-was-answered-before-its-upload.md)
- [A recovery without the archive stopped no old hosts](bugs/a-recovery-without-the-archive-stopped-nobody.md) (overturned by: [the lease](a-lease-from-the-archive.md), which replaces this guard)
- [A refusal of release 0.5.0 ran after a restore, once its block had left the window](bugs/a-refusal-that-had-left-the-window-ran.md)
- [A restore's plan took rejected commits for blocks](bugs/a-rejected-commit-counted-as-a-block.md)
- [A repeated forced start put the ledger's numbers days ahead](bugs/a-repeated-forced-start-put-the-numbers-ahead.md)
- [A restore applied refused writes, and lost every later block](bugs/a-replay-without-the-first-tokens.md)
- [A final payment expired when it was sent again during the review](bugs/a-resend-during-the-review-expired.md)
- [A restore during a replacement made four voters](bugs/a-restore-during-a-replacement.md)
- [After a restore, followers replayed from block 0 although the archive had a state](bugs/a-restore-ignored-the-archived-state.md)
- [A restore lowered the recovery number](bugs/a-restore-lowered-the-recovery-number.md)
- [A restore reordered the blocks that were in flight](bugs/a-restore-reordered-blocks-in-flight.md)
- [A restore revived leaked tokens](bugs/a-restore-revived-leaked-tokens.md)
- [After a restore, rpc nodes overwrote the archive's index](bugs/a-restore-rewrote-the-index.md)
- [A restore took a folder that had lost only its manifest](bugs/a-restore-took-a-folder-without-its-manifest.md)
- [The `restored` update had the backup's time](bugs/a-restored-update-had-the-backups-time.md)
- [A reverted withdrawal settled after a restore](bugs/a-revert-succeeded-after-a-restore.md) (overturned by: [a-revert-took-later-final-payments-with-it](bugs/a-revert-took-later-final-payments-with-it.md), as to the refusal)
- [After a restore, a revert took its sender's later final payments with it](bugs/a-revert-took-later-final-payments-with-it.md)
- [A review could not get past its activation](bugs/a-review-could-not-activate.md)
- [A review read the place that the archive had left](bugs/a-review-read-the-place-that-the-archive-had-left.md)
- [A review skipped pieces that it could not read](bugs/a-review-skipped-unreadable-pieces.md)
- [A revived token revoked for good](bugs/a-revived-token-revoked-for-good.md)
- [An old `bootstrap.json` started the chain from genesis again](bugs/a-second-genesis.md)
- [A second recovery spared payments that had never been final](bugs/a-second-recovery-spared-new-payments.md)
- [With no archive, a second restore forgot the refusals](bugs/a-second-restore-forgot-refusals.md) (overturned by: Its search: [recording-refusals-at-the-seal](recording-refusals-at-the-seal.md))
- [A trial of a forced recovery took the chain's place once it was reopened](bugs/a-trial-recovery-took-the-chains-place.md)
- [A woken leader stopped the recovered group](bugs/a-woken-leader-stopped-the-recovered-group.md)
- [An earlier order to force a recovery could overwrite the later one's survivor](bugs/an-earlier-order-beat-a-later-one.md) (overturned by: The fix: [one-way-to-recover](one-way-to-recover.md))
- [An earlier release's stray epoch became a store](bugs/an-earlier-releases-stray-epoch-became-a-store.md)
- [An early search refused calls that were final](bugs/an-early-search-refused-final-calls.md)
- [An error showed anybody the archive's path](bugs/an-error-showed-the-archives-path.md)
- [An expiry was shown before any store had it](bugs/an-expiry-was-shown-before-any-store-had-it.md)
- [An `init` just after `bootstrap` added a voter](bugs/an-init-after-bootstrap-added-a-voter.md)
- [A backup of release 0.4.0 delayed the review's blockings](bugs/an-old-backup-delayed-the-reviews-blockings.md)
- [An old copy of the archive restored silently](bugs/an-old-copy-restored-silently.md)
- [An order to force outlived the group's return](bugs/an-order-to-force-outlived-the-groups-return.md)
- [An outage of three seconds made a review assume the worst](bugs/an-outage-made-a-review-assume-the-worst.md)
- [`listDays` took a cursor that a restore had undone](bugs/an-undone-cursor-of-days.md)
- [One disk of an undone restore stopped both groups](bugs/an-undone-disk-stopped-both-groups.md)
- [A reply had the new recovery number and an undone outcome](bugs/an-undone-outcome-under-the-new-recovery-number.md)
- [A forced recovery that nobody had reviewed hid the blocks that the archive had](bugs/an-unreviewed-recovery-hid-the-archive.md)
- [An order to force a recovery, used late, wiped a healthy group](bugs/an-unused-order-to-force.md) (overturned by: The fix: [one-way-to-recover](one-way-to-recover.md))
- [A review's blockings spilled past the first new block](bugs/blockings-spilled-past-the-first-block.md)
- [Blocks ran during a review](bugs/blocks-ran-during-a-review.md)
- [Disks that were brought back after a forced recovery overwrote themselves](bugs/brought-back-disks-were-overwritten.md)
- [A block committed over records that a forced recovery had lost](bugs/commit-over-lost-records.md)
- [Consent skipped the wait for a node that was starting](bugs/consent-skipped-the-wait-for-a-starting-node.md)
- [Copies of the folders served beside the chain](bugs/copies-served-beside-the-chain.md)
- [Finds in traces, stops and damaged marks](bugs/finds-in-traces-drains-and-marks.md)
- [Followers deleted the last copy of the state](bugs/followers-deleted-the-last-copy.md)
- [A restore lost acknowledged sends that followers had seen](bugs/followers-did-not-witness-the-log.md)
- [Forcing running replicas lowered the recovery number](bugs/forcing-lowered-the-recovery-number.md)
- [Four gaps in the review](bugs/four-gaps-in-the-review.md)
- [Hosts that were given up for a restore woke as a second chain](bugs/given-up-hosts-woke-as-a-second-chain.md)
- [After going back to 0.2.0, that release could not restore from the archive](bugs/going-back-broke-the-old-restore.md)
- [A `reopen` that was held up skipped the next review](bugs/held-up-reopen.md)
- [A forced recovery of the log got an honest builder barred](bugs/honest-builder-barred.md)
- [Nothing noticed a cluster that ran on copied folders](bugs/nothing-noticed-a-copied-cluster.md) (overturned by: [one-owner-for-a-lease](one-owner-for-a-lease.md))
- [A restore lost a minute of accepted transactions, and said nothing](bugs/nothing-witnessed-the-log.md)
- [Old disks hid the lost reductions](bugs/old-disks-hid-the-lost-reductions.md)
- [Harrowgate went on from old disks although a follower could prove the loss](bugs/old-disks-with-a-witness.md)
- [Old folders that merely ran again took the chain's place](bugs/old-folders-took-the-chains-place.md)
- [Frozen hosts woke as a second chain](bugs/old-hosts-woke-as-a-second-chain.md) (overturned by: [the lease](a-lease-from-the-archive.md), which replaces this guard)
- [Old refusals took the room of later reviews](bugs/old-refusals-filled-later-reviews.md)
- [One lost object of old IDs stopped a restored ledger](bugs/parity-for-old-ids.md)
- [`replica recover --force` forced a healthy group](bugs/recover-forced-a-healthy-group.md)
- [`recover --force` forecast from one replica's log, and elected an older one](bugs/recover-forecast-from-a-log-that-could-not-win.md)
- [`replica recover` and the manual misled the operator in four cases](bugs/recover-misled-the-operator.md)
- [A recovery's number came from the operator's clock](bugs/recovery-numbers-came-from-the-operators-clock.md)
- [Undone refusals were lost with the rpc nodes' disks](bugs/refusals-were-lost-with-the-rpc-nodes-disks.md) (overturned by: Its search: [recording-refusals-at-the-seal](recording-refusals-at-the-seal.md))
- [Refused transactions ran after a restore or a forced recovery](bugs/refused-transactions-ran-after-a-restore.md) (overturned by: Its search: [recording-refusals-at-the-seal](recording-refusals-at-the-seal.md))
- [`reopen` could not ask an rpc node that had an alarm](bugs/reopen-could-not-ask-an-alarmed-node.md)
- [`reopen` trusted a report from before a copy](bugs/reopen-trusted-a-report-from-before-a-copy.md)
- [A restore took the witnesses' silence for the chain's end](bugs/silence-was-taken-for-the-end.md)
- [A backup that was killed while it copied receipts failed the next](bugs/stale-receipts-failed-a-backup.md)
- [`status` advised restoring the old folders' history](bugs/status-advised-the-wrong-history.md)
- [The archive could not prove its last commit](bugs/the-archive-could-not-prove-its-last-commit.md)
- [Any segment with the right end was taken at the boundary with 0.1.0](bugs/the-boundary-with-the-first-release.md)
- [The carry-over guessed the results of lost acts](bugs/the-carry-over-guessed-results.md)
- [The fence refused final payments behind a nonce that had been mended](bugs/the-fence-refused-final-payments-behind-a-mended-nonce.md)
- [The index of wallets waited for good for a lost archive](bugs/the-index-of-wallets-waited-for-a-lost-archive.md)
- [The second store got nothing while the first was away](bugs/the-second-store-got-nothing-while-the-first-was-away.md)
- [The second store had no records of refusals](bugs/the-second-store-had-no-refusals.md)
- [A restore ignored the second store's newest pieces](bugs/the-second-stores-newest-pieces.md)
- [Refused bytes with an acceptBefore ran after a quick restore](bugs/timed-bytes-ran-after-a-quick-restore.md)
- [A restore asked for a history after two recoveries that lost nothing](bugs/two-forks-without-the-archive.md)
- [Two tests of forced recovery could fail with nothing wrong](bugs/two-recovery-tests-failed-now-and-then.md)
- [Undoing a restore told no client](bugs/undoing-a-restore-was-silent.md)
- [An rpc node kept undone blocks for good](bugs/undone-blocks-in-the-history.md)
- [A verifier went on signing with a key that a recovery had undone](bugs/undone-confirmer-key.md)
- [A wrong wall clock let an order to force a recovery overwrite later data](bugs/wall-clocks-fooled-an-order-to-force.md) (overturned by: The fix: [one-way-to-recover](one-way-to-recover.md))
- [What a restore with no witness cannot know](bugs/what-a-restore-cannot-know.md)
- [Replaced hosts that woke served out their lease](bugs/woken-hosts-served-out-their-lease.md)
- [Replaced hosts still served when they woke](bugs/woken-hosts-still-served.md) (overturned by: [the lease](a-lease-from-the-archive.md), which replaces this guard)
- [A restore, empty replicas and quick reboots took wrong clocks as true](bugs/wrong-clocks-were-taken-as-true.md)

### Replicas, disks and clocks

- [A follower that was cut off from a loaded leader tried its links for ever](bugs/a-cut-off-follower-tried-links-for-ever.md)
- [A disk that hung before its sync was not named](bugs/a-disk-that-hung-before-its-sync.md)
- [A flipped bit in the last entry was taken for a torn write](bugs/a-flip-taken-for-a-tear.md)
- [A flipped bit in the clock file](bugs/a-flipped-bit-in-the-clock-file.md)
- [A flipped bit in one manifest stopped the other replicas](bugs/a-flipped-generation.md)
- [Moving a group of one back to its first name forked it](bugs/a-former-name-forked-the-group.md)
- [A group that had more than doubled forked on old disks](bugs/a-grown-group-forked.md)
- [A leader that reached one follower of four stopped a healthy majority](bugs/a-half-cut-leader.md)
- [A hole in the file of votes kept a group down after a power cut](bugs/a-hole-in-the-file-of-votes.md)
- [A clock's leap is taken if every machine has rebooted](bugs/a-leap-after-every-machine-rebooted.md)
- [A replica with no lease led, and stopped its group](bugs/a-leaseless-leader-stopped-its-group.md)
- [A ledger replica overflowed its stack in an unoptimised build](bugs/a-ledger-overflowed-its-stack-in-an-unoptimised-build.md)
- [A log booted behind Harrowgate](bugs/a-log-booted-behind-harrowgate.md)
- [Rejoining raised the mark past the disk](bugs/a-mark-past-the-disk.md)
- [A merged run could fill a ledger replica's disk](bugs/a-merge-could-fill-a-followers-disk.md)
- [A narrow connection stalled the log again and again](bugs/a-narrow-connection-stalled-the-log-again-and-again.md)
- [A new leader forgot that the other group had run](bugs/a-new-leader-forgot-the-other-group.md)
- [A refilled leader could miss a loss from old disks](bugs/a-refilled-leader-missed-a-loss.md)
- [A restart without its mark halted a group](bugs/a-replica-swept-its-own-mark.md)
- [A leader deadlocked as it resigned](bugs/a-resigning-leader-deadlocked.md)
- [A process restart just after a truncation halted the group](bugs/a-restart-after-a-truncation.md)
- [A leader that was being replaced kept the group down after a power cut](bugs/a-retiring-leader-with-the-longest-log.md)
- [Behind 3 Mbit/s a copy never ended](bugs/a-source-hung-up-on-a-slow-copy.md)
- [One stuck disk kept the healthy replicas from trimming their logs](bugs/a-stuck-disk-kept-every-log.md)
- [A thief of the first service keys followed every rotation](bugs/a-thief-followed-every-rotation.md)
- [A torn write that had lost its middle counted as damage](bugs/a-write-that-lost-its-middle.md)
- [An empty replica on a slow disk said that it was waiting for a peer](bugs/an-empty-replica-seemed-to-wait-for-a-peer.md)
- [Damage in a copy's files or in the Raft log was found late](bugs/damage-that-nothing-reread.md)
- [Old images of its first hosts forked a grown group](bugs/old-images-forked-a-grown-group.md) (overturned by: [the lease](a-lease-from-the-archive.md) in part: an image that reaches no witness now serves nobody)
- [One slow clock, or one slow answer, set the group's time behind](bugs/one-slow-clock.md)
- [After a power cut, one slow disk kept the group down](bugs/one-slow-disk-after-a-power-cut.md)
- [Overlapping rotations hid lost blocks](bugs/overlapping-rotations.md)
- [A repeated rotation lacked its first result](bugs/repeated-rotations.md)
- [`replica replace` trusted old evidence](bugs/replacements-that-trusted-old-evidence.md)
- [Clocks that were slow at a boot delayed every later payment](bugs/slow-clocks-delayed-every-payment.md)
- [The scrub missed the files that only a start reads](bugs/the-scrub-missed-the-small-files.md)
- [Two gaps in a waking replica's check](bugs/two-gaps-in-the-check-on-waking.md) (overturned by: [the lease](a-lease-from-the-archive.md), which replaces this guard)

### Links and followers

- [One burst stopped the chain behind a capped link](bugs/a-burst-behind-a-capped-link.md)
- [A standby that was cut off from Harrowgate cancelled every proof](bugs/a-cut-off-standby-cancelled-every-proof.md)
- [A call's deadline hid why it had been refused](bugs/a-deadline-hid-a-refusal.md)
- [An empty replica over 500 ms away never learnt its group's identity](bugs/a-distant-empty-replica.md)
- [One failed sync cost every later checkpoint](bugs/a-failed-sync-between-deltas.md)
- [A log that was 500 ms away was called unreachable](bugs/a-far-log-was-called-unreachable.md)
- [A participant 400 ms away stopped the chain](bugs/a-far-participant-stopped-the-chain.md)
- [A follower raced back to the replica that it had left](bugs/a-follower-raced-back-to-a-slow-replica.md)
- [A large batch of sends was in doubt for ever behind a narrow link](bugs/a-large-batch-was-in-doubt-for-ever.md)
- [A block whose legs took over 3 s to upload never committed](bugs/a-large-block-never-committed.md)
- [A large command deposed the leader, and a large block was replicated many times](bugs/a-large-command-deposed-the-leader.md)
- [A lead that could not commit kept the lead](bugs/a-lead-that-could-not-commit-kept-the-lead.md)
- [A leader that names itself](bugs/a-leader-that-names-itself.md)
- [A log leader that only the rpc nodes could not reach stopped every send](bugs/a-log-leader-out-of-reach.md)
- [A node with a late feed was ready](bugs/a-node-with-a-late-feed-was-ready.md)
- [A ready rpc node started over after a restore](bugs/a-ready-node-started-over-after-a-restore.md)
- [One relay could stop the chain with truly signed batches](bugs/a-relay-could-stop-the-chain.md)
- [A replica could not catch up from afar, on a narrow link, or from slow disks](bugs/a-replica-that-could-not-catch-up.md)
- [No connection was ever made over a round trip of a second](bugs/a-round-trip-longer-than-a-dial.md)
- [A replica with a slow disk copied the tables for ever](bugs/a-slow-replica-copied-for-ever.md)
- [A source whose syncs took a second never served a copy](bugs/a-slow-source-never-served-a-copy.md)
- [A stale hold list was joined to a newer head](bugs/a-stale-hold-list-past-the-head.md)
- [An rpc node stayed unready through an outage of the whole log](bugs/an-rpc-node-stayed-unready-through-the-logs-outage.md)
- [Copies of large requests filled the links that had delayed them](bugs/copies-of-large-requests.md)
- [A distant prover never learnt a rotated key](bugs/distant-provers-and-a-new-key.md)
- [Every front was unready when the log stopped](bugs/every-front-was-unready-when-the-log-stopped.md)
- [A narrow link carries streams that nobody reads](bugs/narrow-links-carry-abandoned-streams.md)
- [A new standby waited 20 s for a twin that got nowhere](bugs/new-standby-waited.md)
- [Old news ended a node's isolation](bugs/old-news-ended-a-nodes-isolation.md)
- [An rpc node that reached only a follower of the log served an undone block](bugs/only-the-logs-leader-knew-the-head.md)
- [Padding filled a narrow link](bugs/padding-filled-a-narrow-link.md)
- [Shared connections collapsed a node at its plain URL](bugs/shared-connections-collapsed-the-plain-url.md)
- [A node that had to start over exited if its program had been installed again](bugs/starting-over-after-a-reinstall.md)
- [The simulation reordered a stream when it ended a pause](bugs/the-simulation-reordered-a-stream.md)
- [Three losses that a follower could not show](bugs/three-losses-that-a-witness-could-not-show.md)

### The archive and history

- [A bucket's path was escaped twice](bugs/a-buckets-path-was-escaped-twice.md)
- [Cancelling a move finished it, into a place that was gone](bugs/a-cancel-finished-the-move.md)
- [An rpc node's catalog named what the archive had lost](bugs/a-catalog-named-what-the-archive-had-lost.md)
- [A copied catalog named a part that the archive never got](bugs/a-copied-catalog-with-a-missing-part.md)
- [One damaged index file stopped every merge](bugs/a-damaged-part-stopped-merges.md)
- [A damaged piece went unnoticed, and had no second copy](bugs/a-damaged-piece-went-unnoticed.md)
- [The first snapshot of the wallets' state was limited to 84 GB](bugs/a-first-snapshot-past-the-last-part.md)
- [A first token that only reads removed read-only tokens](bugs/a-first-token-removed-read-only-tokens.md)
- [A hung second store stopped the uploads](bugs/a-hung-second-store-stopped-uploads.md)
- [A lack of file handles was taken for damage](bugs/a-lack-of-file-handles-was-damage.md)
- [One listing deleted a node's index of wallets](bugs/a-listing-deleted-the-index.md)
- [A locked bucket ran out of versions](bugs/a-locked-bucket-ran-out-of-versions.md)
- [A write made the archive's folder again while its volume was away](bugs/a-missing-archive-folder-was-made-again.md)
- [A move waited too long for a dead place, and too little for a busy one](bugs/a-move-and-a-failing-place.md)
- [A move and its cancel both succeeded](bugs/a-move-and-its-cancel-both-succeeded.md)
- [A move to a place that had been filled stopped at a leader's probe](bugs/a-move-stopped-at-a-leaders-probe.md)
- [A removed ledger went on getting entries, and an expired certificate opened connections](bugs/a-removed-node-went-on-getting-entries.md)
- [A restart hid from an rpc node what the archive had lost](bugs/a-restart-hid-what-the-archive-had-lost.md)
- [A token's end was acknowledged before the archive had it](bugs/a-rotation-was-acknowledged-before-its-upload.md) (overturned by: [each-bank-rejoins](each-bank-rejoins.md), which ends what stayed open)
- [A slow archive took away each connection's reserve](bugs/a-slow-archive-took-away-the-reserve.md)
- [A slow archive stopped new followers and large uploads](bugs/a-slow-archive.md)
- [A snapshot of over 84 GB could not be stored](bugs/a-snapshot-past-the-last-part.md)
- [A test of an old archive took "busy" for a failure](bugs/a-test-took-busy-for-a-failure.md)
- [An election just after a snapshot left a hole in the ledger's entries](bugs/an-election-after-a-snapshot-left-a-hole.md)
- [An election left a hole after a history's first snapshot](bugs/an-election-left-a-hole-after-the-first-snapshot.md)
- [An older variable overrode the archive's endpoint](bugs/an-older-variable-overrode-the-endpoint.md)
- [An undone deployment stopped the state's archive](bugs/an-undone-deployment-stopped-the-states-archive.md)
- [Bursts of reads of old history failed](bugs/bursts-of-old-reads.md)
- [Claims trusted the bucket's conditional put](bugs/claims-trusted-the-conditional-put.md)
- [First tokens move cash until version 5 is active](bugs/first-tokens-work-before-the-activation.md) (overturned by: [init-holds-no-secret](init-holds-no-secret.md), which ends what stayed open)
- [A missing object could look like an outage of the bucket](bugs/forbidden-or-missing.md)
- [Calls that a store never answered outlasted the lease](bugs/lost-calls-outlasted-the-lease.md)
- [`status` passed while missing segments waited to be mended](bugs/missing-segments-were-mended-in-silence.md)
- [With no archive, a new node could not say that a hash is unknown](bugs/no-archive-no-unknown-hash.md)
- [One status unpacked 128 outcomes of any size](bugs/one-status-unpacked-128-outcomes-of-any-size.md)
- [One stray write made an empty folder the archive](bugs/one-stray-write-seeded-an-empty-archive.md) (overturned by: [an ID for each store](an-id-for-each-store.md), which replaces its rule for what counts as a store)
- [Reads of old rows hung a restored ledger](bugs/reads-of-old-rows-hung-a-restored-ledger.md)
- [`kestrel status` forgot its problems in a stall](bugs/status-forgot-its-problems-in-a-stall.md)
- [`status` passed over a damaged segment for hours](bugs/status-passed-over-a-damaged-segment.md)
- [`status` named a lost block of the history, and exited with 0](bugs/status-passed-with-a-hole-in-the-history.md)
- [The history's scrub took the end of an outage for damage](bugs/the-scrub-took-an-outage-for-damage.md)
- [No state was archived while one log replica could not reach Harrowgate](bugs/the-uploader-that-was-cut-off.md)
- [Three habits of real buckets](bugs/three-habits-of-real-buckets.md)
- [Folders that were not shared passed for one archive after an election](bugs/unshared-archives-passed-after-an-election.md)
- [The history's scrub forgot damage, and stopped at an unreadable object](bugs/what-the-scrub-forgot.md)
- [Replaced hosts served from an emptied archive](bugs/woken-hosts-served-from-an-emptied-archive.md) (overturned by: [the lease](a-lease-from-the-archive.md), which replaces this guard)

### Rules of the chain

- [A backlog over its limit stopped the chain](bugs/a-backlog-over-its-limit.md)
- [A rebuilt block that filled sooner refused good payments](bugs/a-full-rebuilt-block-made-a-gap.md)
- [A hostile builder cancelled every proof](bugs/a-hostile-builder-cancelled-every-proof.md)
- [Payments whose gap was filled late were refused as heavy](bugs/a-late-gap-left-no-time-for-a-turn.md)
- [A longer limit moved an expired payment's `finalBy`](bugs/a-longer-limit-moved-an-expired-final-by.md)
- [A payment outlived the expired one before it](bugs/a-payment-outlived-the-expired-one-before-it.md)
- [A plain payment was refused as heavy](bugs/a-payment-was-refused-as-heavy.md)
- [A rebuilt block reordered senders](bugs/a-rebuilt-block-reordered-senders.md)
- [Sends behind a refused leg were told that a nonce had not arrived](bugs/a-refusal-was-called-a-gap.md)
- [A short stall or a freeze expired payments that had time](bugs/a-short-stall-expired-payments.md)
- [A standby took its own timeouts for distance](bugs/a-standby-took-its-timeouts-for-distance.md)
- [An order that did not fit was dropped](bugs/an-order-that-did-not-fit.md)
- [An outage of the log refused a call that had never had a turn](bugs/an-outage-timed-out-the-queue.md)
- [A good payment was refused for an earlier transaction that succeeded](bugs/blocked-behind-a-deferred-retry.md)
- [`blocks_lost` named a block that committed](bugs/blocks-lost-named-a-block-that-committed.md)
- [Denied legs filled blocks that nobody paid for](bugs/denied-legs-filled-blocks.md)
- [Wallets that pay nothing timed out heavy calls, and gave new wallets a price floor](bugs/free-refusals-crowd-out-new-wallets.md)
- [Free wallets timed out the heavy call of a wallet that had paid](bugs/free-wallets-timed-out-a-wallet-that-had-paid.md)
- [Honest builders proved part of a backlog twice](bugs/honest-builders-proved-a-backlog-twice.md)
- [Long calls that paid timed out short ones](bugs/long-calls-that-paid-timed-out-short-ones.md)
- [Longer proofs started before their limit](bugs/longer-proofs-started-before-their-limit.md)
- [Lost results waited for a verifier](bugs/lost-results-waited-for-a-verifier.md)
- [`nonce_gap` with no gap](bugs/nonce-gap-without-a-gap.md)
- [Refused transactions filled blocks with gas that nobody paid for](bugs/refused-gas-filled-blocks.md)
- [Shortening proofs and the hold time together livelocked the chain](bugs/shorter-proofs-and-a-shorter-hold.md)
- [Commits that took longer than an interval made a queue that only grew](bugs/slow-commits-made-a-growing-queue.md)
- [With provers short, a transaction saw a time after its acceptance](bugs/time-ahead-when-provers-are-short.md)
- [A block of the wrong version got `bad_proof`](bugs/version-checked-late.md)
- [A rebuilt first block of version 5 was reported as version 4](bugs/version-in-force-of-a-rebuilt-block.md)

### Wallets

- [A bank that was its own wallet could not rejoin](bugs/a-bank-that-was-its-own-wallet-could-not-rejoin.md)
- [A bare mount point became a store](bugs/a-bare-mount-point-became-a-store.md)
- [A batch rejected a wallet that it had just funded](bugs/a-batch-rejected-a-wallet-that-it-had-funded.md) (overturned by: [a-batch-is-judged-in-order](a-batch-is-judged-in-order.md))
- [A batch went on past a send that it had left in doubt](bugs/a-batch-went-on-past-a-send-in-doubt.md) (overturned by: [a-batch-is-judged-in-order](a-batch-is-judged-in-order.md))
- [A blocked sender's refusal could not be traced or simulated](bugs/a-blocked-sender-in-traces-and-simulations.md)
- [A payment that a Python wallet had built ignored `with_deadline`](bugs/a-built-payment-ignored-its-deadline.md)
- [A closing WebSocket cut a held send](bugs/a-closing-socket-cut-a-held-send.md)
- [A closing socket dropped its calls](bugs/a-closing-socket-dropped-its-calls.md)
- [A confirmer was approved after its verifier had gone](bugs/a-confirmer-was-approved-unchecked.md)
- [Traces omitted a constructor's self-destruct](bugs/a-constructors-self-destruct.md)
- [A copied store paid an unseen attempt again](bugs/a-copied-store-paid-an-unseen-attempt-again.md)
- [A copied store paid twice behind its own refusal](bugs/a-copy-paid-twice-behind-its-own-refusal.md)
- [A cut-off rpc node served undone blocks after a forced recovery](bugs/a-cut-off-node-missed-a-recovery.md)
- [A node that was cut off rejected sends by old rules](bugs/a-cut-off-node-rejected-by-old-rules.md) (overturned by: [a-batch-is-judged-in-order](a-batch-is-judged-in-order.md))
- [The pending nonce missed a delegated wallet's creation](bugs/a-delegated-wallets-deferred-creation.md)
- [A state diff hid a revoked delegation](bugs/a-diff-hid-a-revoked-delegation.md)
- [A drain failed calls](bugs/a-drain-failed-calls.md)
- [A failed poll on a WebSocket ended ethers' process](bugs/a-failed-poll-on-a-socket-ended-ethers.md)
- [A failover paid again an attempt that was on its way](bugs/a-failover-paid-an-attempt-on-its-way.md) (overturned by: [a-payer-that-may-be-on-a-copy](a-payer-that-may-be-on-a-copy.md))
- [viem's watcher lost events behind a balancer](bugs/a-filter-behind-a-balancer.md)
- [A filter skipped events after a WebSocket's close](bugs/a-filter-skipped-events-after-a-websockets-close.md)
- [A front that lost its rpc nodes doubted a whole held request](bugs/a-front-doubted-a-whole-held-request.md)
- [A front ended a subscription that it could have moved](bugs/a-front-ended-a-subscription-that-could-move.md)
- [A front took back a status](bugs/a-front-took-back-a-status.md)
- [A front took back `expired`](bugs/a-front-took-back-expired.md)
- [A full log left gaps in a batch](bugs/a-full-log-left-gaps-in-a-batch.md) (overturned by: [a-batch-is-judged-in-order](a-batch-is-judged-in-order.md))
- [A wallet that had just been funded was told that it had no funds](bugs/a-funded-wallet-had-insufficient-funds.md)
- [A gateway's key locked wallets out of a private chain](bugs/a-gateways-key-locked-wallets-out.md)
- [A Go program that named itself was taken for viem](bugs/a-go-program-was-taken-for-viem.md)
- [A half-copied folder paid again](bugs/a-half-copied-folder-paid-again.md)
- [A client that read no replies kept the door full](bugs/a-hoarder-held-the-door.md)
- [A lag took back the result of a transaction that had waited](bugs/a-lag-took-back-a-result.md)
- [A lapse of rights spent a `Payer`'s IDs](bugs/a-lapse-of-rights-spent-a-payers-ids.md)
- [A bank whose right had lapsed was told that final payments do not exist](bugs/a-lapsed-right-was-told-null.md)
- [After a restore, a bank's subscription to hashes dropped final outcomes in silence](bugs/a-lapsed-rights-subscription-was-silent.md)
- [A later send of a batch changed why an earlier one was rejected](bugs/a-later-send-changed-an-earlier-rejection.md)
- [An outage of the log ended a new subscription](bugs/a-log-outage-ended-a-subscription.md)
- [A long batch reordered its senders](bugs/a-long-batch-reordered-senders.md)
- [Slow syncs, or a lack of CPU, failed reads of the pending state](bugs/a-node-that-could-keep-up-said-it-was-behind.md)
- [A passing doubt failed the comparison of batches](bugs/a-passing-doubt-failed-the-comparison-of-batches.md)
- [A pause of the node made filters skip](bugs/a-pause-made-filters-skip.md)
- [A payer blamed its clock for shed sends](bugs/a-payer-blamed-its-clock-for-shed-sends.md)
- [A payer needed the archive to start](bugs/a-payer-needed-the-archive-to-start.md)
- [A `Payer` paid a mistyped address](bugs/a-payer-paid-a-mistyped-address.md)
- [A payer said `paid` of a payment that a restore had undone](bugs/a-payer-said-paid-of-an-undone-payment.md)
- [A `Payer`'s store forgot, or misled](bugs/a-payers-store-forgot-or-misled.md)
- [A payment timed out while it waited for its place](bugs/a-payment-timed-out-before-its-place.md)
- [A filter of pending transactions skipped hashes](bugs/a-pending-filter-skipped-hashes.md)
- [A `pending` read missed a call that had just been deferred](bugs/a-pending-read-missed-a-newly-deferred-call.md)
- [A poll that its client gave up skipped logs](bugs/a-poll-that-was-given-up.md)
- [A private chain honoured rights that had ended](bugs/a-private-chain-honoured-ended-rights.md)
- [A push took back a final status](bugs/a-push-took-back-a-final-status.md)
- [A reboot left viem's watcher with a gap](bugs/a-reboot-left-a-watcher-with-a-gap.md)
- [A node that was refilling its history dropped its checkpoint](bugs/a-refilling-node-dropped-its-checkpoint.md)
- [A rejection outlasted its wallet's patience](bugs/a-rejection-outlasted-its-wallet.md)
- [A bank was told that a released wallet's payment did not exist](bugs/a-released-wallets-payment-turned-null.md)
- [A resend was in doubt at every front](bugs/a-resend-was-in-doubt-at-every-front.md)
- [A revived token activated a protocol version](bugs/a-revived-token-activated-a-version.md)
- [A rise of the price left a payment unknown for good](bugs/a-rise-of-the-price-left-a-payment-unknown.md)
- [A scan unpacked 1,024 outcomes of any size](bugs/a-scan-unpacked-a-thousand-outcomes-of-any-size.md)
- [After an overload, a send in order was told that it was early](bugs/a-send-in-order-was-called-early.md)
- [A send ran after its resend was turned away](bugs/a-send-ran-after-it-was-turned-away.md)
- [A withdrawal's ID turned `null` when another wallet asked for it](bugs/a-shared-withdrawal-id-turned-null.md)
- [A slow clock spent a `Payer`'s IDs](bugs/a-slow-clock-spent-a-payers-ids.md)
- [A WebSocket hid a stale pending read](bugs/a-socket-hid-a-stale-pending-read.md)
- [A sole send was called a repeat](bugs/a-sole-send-was-called-a-repeat.md)
- [A stale `null` made viem call a refused payment a success](bugs/a-stale-null-made-a-refusal-a-success.md) (overturned by: [no-read-on-a-guess](no-read-on-a-guess.md))
- [A node called a payment open in a block that it had named](bugs/a-status-behind-a-named-head.md)
- [A step's refund was only its frame's](bugs/a-steps-refund-was-its-frames.md)
- [A story named a refused leg's amount and bank](bugs/a-story-named-a-refused-legs-terms.md)
- [With the archive away, a stranger could tell an old payment from an unknown one](bugs/a-stranger-told-an-old-payment-from-an-unknown-one.md)
- [A stranger's heavy calls failed Hardhat Ignition's simulation](bugs/a-strangers-heavy-calls-failed-deployments.md)
- [A test of resends raced the log](bugs/a-test-of-resends-raced-the-log.md)
- [A trace lacked a delegation's refund](bugs/a-trace-lacked-a-delegations-refund.md)
- [A `kestrelWallet` left the ID out](bugs/a-wallet-left-the-id-out.md)
- [A watcher lost its filter in a rolling restart](bugs/a-watcher-lost-its-filter-in-a-rolling-restart.md)
- [A watcher that began in an outage missed events](bugs/a-watcher-that-began-in-an-outage-missed-events.md)
- [A node with a wrong clock refused true tokens, and honoured expired ones](bugs/a-wrong-clock-refused-true-tokens.md)
- [A node that raised an alarm died of SIGPIPE](bugs/an-alarmed-node-died-of-sigpipe.md)
- [An election ended an edit after its `closesBy`](bugs/an-election-ended-an-edit-late.md)
- [A call of a contract that a factory was about to make was estimated as a payment](bugs/an-estimate-for-a-factorys-contract.md)
- [An estimate answered for a type that the chain does not take](bugs/an-estimate-for-an-unknown-type.md)
- [A block that was lost before its seal was reordered](bugs/an-open-block-was-reordered.md) (overturned by: In part: [an-order-that-did-not-fit](bugs/an-order-that-did-not-fit.md) and [lost-results-waited-for-a-verifier](bugs/lost-results-waited-for-a-verifier.md))
- [A kept order bound the blocks before it](bugs/an-order-bound-blocks-before-it.md)
- [An outage of Harrowgate ended a bank's subscription](bugs/an-outage-ended-a-banks-subscription.md)
- [An undone head was named beside a send](bugs/an-undone-head-beside-a-send.md)
- [The pending state left out another sender's deferred payment](bugs/another-senders-deferred-payment.md)
- [Payments that a Python wallet built had no ID](bugs/built-payments-had-no-id.md)
- [Do competing builders prolong an overload?](bugs/do-rivals-prolong-an-overload.md)
- [An estimate gave a limit with which the transaction did something else](bugs/estimates-with-other-effects.md)
- [ethers heard no events behind HAProxy](bugs/ethers-heard-no-events-behind-haproxy.md)
- [ethers' signers lost their deadlines](bugs/ethers-signers-lost-their-deadlines.md)
- [ethers threw for a payment that was made](bugs/ethers-threw-for-a-payment-that-was-made.md)
- [A power cut lost filters](bugs/filters-and-power-cuts.md)
- [Saved filters repeated logs on an old disk, and skipped them after a hang-up](bugs/filters-on-old-disks.md)
- [Log filters skipped events](bugs/filters-that-skipped-logs.md)
- [With a slow disk, `openTransactions` counted final transactions](bugs/final-transactions-counted-as-open.md)
- [`firstNonce` passed a copy with half a payment](bugs/first-nonce-passed-half-a-payment.md)
- [New subscriptions waited for others' reads of the archive](bugs/first-statuses-waited-for-the-archive.md)
- [Forked workers took each other's replies](bugs/forked-workers-took-each-others-replies.md)
- [Four addresses locked everybody else out](bugs/four-addresses-locked-others-out.md)
- [Fronts stayed in a drill](bugs/fronts-stayed-in-a-drill.md)
- [A Go program's subscription replayed every old log](bugs/gos-subscription-replayed-all-logs.md)
- [Large batches through a front had no deadline, and held up other calls](bugs/large-batches-through-a-front.md)
- [Lost replies that no node can mend](bugs/lost-replies-that-no-node-can-mend.md) (overturned by: [the client packages](the-client-keeps-the-bytes.md), which mend all three in the client)
- [Nodes exited when they ran out of descriptors](bugs/nodes-exited-without-descriptors.md)
- [`not paid` turned into `paid`](bugs/not-paid-turned-into-paid.md)
- [A node that was cut off gave old answers](bugs/old-answers-from-a-cut-off-node.md) (overturned by: The fix: [no-read-on-a-guess](no-read-on-a-guess.md))
- [Parsed parameters piled up](bugs/parsed-parameters-piled-up.md)
- [web3.js got past logs twice](bugs/past-logs-came-twice.md)
- [`pay` renewed an expired payment](bugs/pay-renewed-an-expired-payment.md)
- [Payments were shed with the large sends that shared their append](bugs/payments-were-shed-with-large-sends.md)
- [The payout program failed good payments for good](bugs/payout-fails-good-payments.md)
- [The payout program vouched for books that were wrong](bugs/payout-false-books.md)
- [The payout program paid twice for an ID with a currency's sign, or a swapped day and month](bugs/payout-ids-with-a-currency.md)
- [The payout program paid twice for an ID with a point or a weekday](bugs/payout-ids-with-a-point.md)
- [The payout program paid twice for a month's long name](bugs/payout-long-month-names.md)
- [The payout program misread files](bugs/payout-misread-files.md)
- [The payout program paid twice for a reordered date](bugs/payout-reordered-dates.md)
- [The payout program paid twice for a long number that was rounded](bugs/payout-rounded-long-ids.md)
- [A payout worker stalled behind a node that had lost Harrowgate](bugs/payout-stalled-behind-a-send-in-doubt.md)
- [One fault stopped the whole payout run](bugs/payout-stalls.md)
- [Pending reads forgot deferred transactions](bugs/pending-reads-and-deferred-transactions.md)
- [Quiet subscriptions were closed when an rpc node stopped](bugs/quiet-subscriptions-were-closed.md)
- [With no time source, each reboot could add 10 s](bugs/reboots-add-ten-seconds-each.md)
- [Refusals hid a denied draw on an allocation that anybody may draw on](bugs/refusals-hid-a-draw-that-anybody-may-make.md)
- [`reopen` gave revived tokens back in silence](bugs/reopening-without-a-record.md)
- [A request that could never apply exited with 0](bugs/requests-that-could-never-apply.md)
- [A lagging node misjudged sends](bugs/sends-at-a-lagging-node.md)
- [`settle` called two payments with no ID paid](bugs/settle-called-two-payments-with-no-id-paid.md)
- [`settle` gave no verdict beside a node that had it](bugs/settle-gave-no-verdict-beside-a-node-that-had-it.md)
- [`settle` said `paid` twice for one payment](bugs/settle-said-paid-twice-for-one-payment.md)
- [Subscriptions skipped final refusals](bugs/skipped-refusals.md)
- [Pushed statuses went back, and a withdrawal named an older attempt](bugs/statuses-out-of-order.md)
- [Stock clients misread a simulation and a bad parameter](bugs/stock-clients-misread-two-answers.md)
- [Strangers' refusals hid a denied draw](bugs/strangers-hid-a-denied-draw.md)
- [A node with a stuck disk hung queries, and turned sends away](bugs/stuck-node-hangs-and-says-busy.md)
- [Subscriptions at a cut-off node stayed open and silent](bugs/subscriptions-at-a-cut-off-node.md)
- [The recipe for alloy preferred a bad node](bugs/the-alloy-recipe-preferred-a-bad-node.md)
- [The carry-over misread a lost history](bugs/the-carry-over-misread-a-lost-history.md)
- [The check of order excused too much](bugs/the-check-of-order-excused-too-much.md)
- [The checker dated a loss too early](bugs/the-checker-dated-a-loss-too-early.md) (overturned by: [published losses](excuses-that-excused-too-much.md), which replace this fix and its test)
- [The doctor took any error for a missing case](bugs/the-doctor-took-any-error-for-a-missing-case.md)
- [The ethers provider leaked at each call](bugs/the-ethers-provider-leaked-at-each-call.md)
- [The wallet guide made a wallet pay twice](bugs/the-guide-made-a-wallet-pay-twice.md)
- [The lane let more sends wait than the manual allows](bugs/the-lane-overfilled-the-gate.md)
- [The only rpc node gave old answers when it was cut off](bugs/the-only-rpc-node-was-cut-off.md)
- [The operator had the participants' keys](bugs/the-operator-had-participants-keys.md) (overturned by: [init-holds-no-secret](init-holds-no-secret.md), which ends what stayed open)
- [The order of lost records bound new transactions](bugs/the-order-of-lost-records-bound-new-ones.md)
- [The payout example called a settled withdrawal failed](bugs/the-payout-example-called-a-settled-withdrawal-failed.md)
- [The quota turned away the transfer that is always taken](bugs/the-quota-and-the-gap.md)
- [The sixth repeat of a payment got a hash](bugs/the-sixth-repeat-got-a-hash.md)
- [The viem example failed for a withdrawal that settled](bugs/the-viem-example-gave-up-its-wait.md)
- [A test saw the wrong hoarder evicted](bugs/the-wrong-hoarder-was-evicted.md)
- [Which tests catch three halts when they are put back](bugs/three-halts-put-back.md)
- [Three answers to wallets that are not mended](bugs/three-limits-of-a-wallets-answers.md)
- [Two quick stops ended a subscription at a front](bugs/two-quick-stops-ended-a-subscription.md)
- [Two replacements at once swapped the lead back and forth](bugs/two-replacements-swapped-the-lead.md)
- [Two revived tokens made a new one before the carry-over](bugs/two-revived-tokens-made-a-new-one.md)
- [Upgrading from the real release 0.4.0](bugs/upgrading-from-the-real-0-4.md)
- [viem called a lost payment a success](bugs/viem-called-a-lost-payment-a-success.md)
- [viem called a refused payment a success](bugs/viem-called-a-refusal-a-success.md)
- [viem's watchers of blocks were silent after a restore](bugs/viems-block-watchers-were-silent-after-a-restore.md)
- [web3.py estimated on a state that lacked the sender's last transactions](bugs/web3-estimates-at-latest.md)
- [What the fixes of release 0.5 cost together](bugs/what-the-fixes-of-release-0-5-cost.md)

### Banks

- [A bank's feed of old blocks gained payments](bugs/a-banks-old-feed-gained-payments.md)
- [A cancellation succeeded although the deposit was claimed](bugs/a-cancellation-that-lost-its-race.md)
- [A drawer learns an allocation's balance from free refusals (open)](bugs/a-drawer-learns-the-balance.md)
- [A drill's update number got silence at the real chain](bugs/a-drills-number-got-silence.md)
- [A payer could put a formula in a bank's CSV](bugs/a-formula-after-a-semicolon.md)
- [A listed deposit lacked its reference](bugs/a-listed-deposit-lacked-its-reference.md)
- [A listing aborted a ledger while a bank was admitted](bugs/a-listing-aborted-a-ledger.md)
- [A long error could end a batch's other writes as `busy`](bugs/a-long-error-ended-other-writes.md)
- [`kestrel bank` took a mistyped address](bugs/a-mistyped-address-was-taken.md)
- [`bank transfer` reported a refusal, and the transfer was made later](bugs/a-refusal-with-a-copy-still-out.md)
- [A repeated command reported a refusal, and paid later](bugs/a-repeat-reported-a-plain-refusal.md)
- [A restore obeyed commands that had been refused](bugs/a-restore-obeyed-refused-commands.md)
- [A restore revived a request that had been approved](bugs/a-restore-revived-a-request.md)
- [A restore undid the first approver, and so revived the banks' first tokens](bugs/a-restore-undid-the-first-approver.md)
- [A return to its own payer broke a statement and the audit](bugs/a-return-to-its-own-payer.md)
- [A rotation revived a leaked token](bugs/a-rotation-revived-a-leaked-token.md)
- [A transfer of `5.000` moved five coins](bugs/a-transfer-of-5-000-moved-five.md)
- [A replica that slept through a recovery paid another bank](bugs/a-woken-replica-paid-another-bank.md)
- [An activation locked banks out without a word](bugs/an-activation-locked-banks-out.md)
- [An interrupted `kestrel bank` showed no command ID](bugs/an-interrupted-change-showed-no-id.md)
- [A subscription that waited for the archive held up its socket's others](bugs/archive-held-up-a-socket.md)
- [An edit completed after its `closesBy`](bugs/edit-past-its-deadline.md)
- [A page of allocations showed part of a block](bugs/listing-showed-part-of-a-block.md)
- [Old disks lost banks' commands, and nothing said so](bugs/old-disks-lost-commands-unnoticed.md)
- [One bank in two spellings, and a mistyped currency](bugs/one-bank-in-two-spellings.md)
- [One officer replaced a confirmer's key](bugs/one-officer-replaced-a-confirmers-key.md)
- [One officer took a bank's cash](bugs/one-officer-took-a-banks-cash.md)
- [One officer took wallets' coin as fees](bugs/one-officer-took-coin-as-fees.md)
- [One wei broke a bank's statement](bugs/one-wei-broke-a-statement.md)
- [A page of open deposits showed part of a block](bugs/open-deposits-at-several-moments.md)
- [Read-only tokens multiplied a bank's subscriptions](bugs/read-tokens-multiplied-subscriptions.md)
- [A command that had applied was told that it changed nothing](bugs/refused-but-applied.md)
- [A repeat of an acknowledged command got over_share](bugs/repeat-gets-over-share.md)
- [A rotated token went on reading](bugs/rotated-token-read-on.md)
- [A WebSocket called a good token bad, for good](bugs/socket-stayed-unauthenticated.md)
- [The CSV statement turned two references into one](bugs/statement-merges-references.md)
- [A bank could tell that other banks' withdrawal exists](bugs/stranger-told-a-withdrawal-exists.md)
- [A subscription gave wrong numbers after a forced recovery](bugs/subscription-across-a-recovery.md)
- [The officers' records were wrong in four ways](bugs/the-record-of-acts-after-a-restore.md)
- [Two leads in the ledger's history that were no bugs](bugs/two-leads-in-the-ledgers-history.md)

### Admission and load

- [A bare address in `trusted_proxies` was called an invalid address](bugs/a-bare-address-as-a-proxy.md)
- [A batch of sends ran out of order](bugs/a-batch-ran-out-of-order.md)
- [A batch that was resent whole never went on](bugs/a-batch-that-was-resent-whole-never-went-on.md)
- [A crowd made admission quadratic](bugs/a-crowd-made-admission-quadratic.md)
- [A log leader that could not reach Harrowgate kept the old backlog limit](bugs/a-cut-off-leader-kept-the-old-backlog.md)
- [A flood of simulations at a front ended others' subscriptions](bugs/a-flood-at-a-front-ended-subscriptions.md)
- [A gate kept itself shedding after a lost site](bugs/a-gate-kept-itself-shedding-after-a-lost-site.md)
- [A node's own pause failed an upload that it was reading](bugs/a-nodes-own-pause-failed-an-upload.md)
- [An error that quoted a long string took fifty times its size](bugs/a-quoted-string-filled-memory.md)
- [A rejected resend stopped its client's line](bugs/a-rejected-resend-stopped-its-clients-line.md)
- [A repeated batch rejected the wallets that it had funded](bugs/a-repeated-batch-rejected-funded-wallets.md)
- [A replica's memory grew at a steady load](bugs/a-replicas-memory-grew.md)
- [A reused nonce held up its batch](bugs/a-reused-nonce-held-up-its-batch.md)
- [A sleeping HTTP/2 wallet held a drain](bugs/a-sleeping-http2-wallet-held-a-drain.md)
- [A storm of resends all but shut the gate](bugs/a-storm-of-resends-shut-the-gate.md)
- [Access lists and estimates filled an rpc node's memory](bugs/access-lists-filled-memory.md)
- [An idle gate divided by zero](bugs/an-idle-gate-divided-by-zero.md)
- [An outage after a raised backlog stopped rpc nodes reading the log](bugs/an-outage-after-a-raised-backlog.md)
- [An rpc node was ready while far behind](bugs/an-rpc-node-was-ready-while-far-behind.md)
- [One bank's listings filled a replica's memory](bugs/archived-reads-fill-memory.md)
- [Large batches closed one another's connections](bugs/batches-closed-one-another.md)
- [A few batches froze an rpc node, and one starved itself](bugs/batches-hold-the-node.md)
- [An outage's backlog was taken for an overload](bugs/busy-after-a-long-outage.md)
- [A restart forgave senders their refusals](bugs/debts-forgotten-at-a-restart.md)
- [Expired payments outgrew the backlog's limit](bugs/expired-payments-outgrew-the-backlog-limit.md)
- [Fills forecast for nothing](bugs/fills-forecast-for-nothing.md)
- [One bank's floods swelled a ledger's memory](bugs/floods-swell-a-ledgers-memory.md)
- [A forwarded IPv6 address counted as its proxy](bugs/forwarded-address-in-brackets.md)
- [Half-sent calls could fill a node's memory](bugs/half-sent-calls-filled-memory.md)
- [A client that hung up stopped everybody's sends](bugs/hang-up-frees-permits.md)
- [HAProxy cut the held calls of every drain](bugs/haproxy-cut-the-held-calls-of-every-drain.md)
- [Heavy reads lowered the priority of an rpc node's own threads](bugs/heavy-reads-lowered-the-nodes-own-threads.md)
- [Hoarding banks locked the others out](bugs/hoarders-leave-no-room.md)
- [HTTP/2 refused headers that HTTP/1.1 took](bugs/http2-headers.md)
- [Idle connections kept their buffers](bugs/idle-connections-kept-their-buffers.md)
- [`init` could not turn TLS off](bugs/init-could-not-turn-tls-off.md)
- [Large sends filled a lowered backlog](bugs/large-sends-filled-a-lowered-backlog.md)
- [After a restart, a client's filters counted against nobody](bugs/loaded-filters-count-against-nobody.md)
- [Memory at a steady load](bugs/memory-at-a-steady-load.md)
- [Resends that waited for the archive made others' edits busy](bugs/old-resends-keep-edits-out.md)
- [Old returns turned transfers away](bugs/old-returns-turned-transfers-away.md)
- [One client failed everybody's old reads](bugs/one-client-failed-everybodys-old-reads.md)
- [One client, or one rpc node, held up a front](bugs/one-client-held-up-a-front.md)
- [One stall expired every later payment](bugs/one-stall-expired-every-later-payment.md)
- [One subscriber stalled a front](bugs/one-subscriber-stalled-a-front.md)
- [An overload on four cores collapses the chain](bugs/overload-on-four-cores.md)
- [One request took over 2 GB](bugs/parameters-fill-memory.md)
- [Traced calls and archived blocks filled an rpc node's memory](bugs/reads-that-filled-the-memory.md)
- [Resends of busy senders never drained](bugs/resends-of-busy-senders-never-drained.md)
- [Senders with no coin filled memory during an outage](bugs/senders-with-no-coin.md)
- [Shed sends piled up behind expired nonces](bugs/shed-sends-piled-up-behind-expired-nonces.md)
- [Two addresses that simulated at an old block locked others out of `eth_call`](bugs/simulations-at-an-old-block-locked-others-out.md)
- [Unread replies had no bound](bugs/slow-reader-fills-memory.md)
- [A slow subscriber was closed as if it read nothing](bugs/slow-subscriber-is-dropped.md)
- [`kestrel status` passed between stalls, and while wallets were turned away](bugs/status-passed-between-stalls-and-in-a-crowd.md)
- [Silent connections could use up a node's descriptors](bugs/strangers-at-the-node-port.md)
- [HTTP/2 streams without bodies filled a node's memory](bugs/streams-without-bodies-filled-memory.md)
- [Subscribers that were cut off kept their backlog](bugs/subscribers-kept-their-backlog.md)
- [One socket's subscriptions turned others' queries away](bugs/subscriptions-filled-the-lookups.md)
- [The default backlog ignored the state's memory](bugs/the-backlog-ignored-the-state.md)
- [Three searches of logs failed everybody's large old reads](bugs/three-searches-failed-large-old-reads.md)
- [Two clients could take every subscription to a hash](bugs/two-clients-take-all-subscriptions.md)
- [Waiting wallets kept a node full](bugs/waiting-wallets-kept-a-node-full.md)

### The operator's tools and the manual

- [A change that was never sent "may or may not have applied"](bugs/a-change-that-was-never-sent.md)
- [A lone leader waited for a successor](bugs/a-lone-leader-waited-for-a-successor.md)
- [A long doubt excused any `nonce_gap`](bugs/a-long-doubt-excused-any-nonce-gap.md)
- [A replacement on the same host could not be finished](bugs/a-replacement-on-the-same-host.md)
- [A second `confirm-epoch` refused the group that the first had missed](bugs/a-second-confirmation-was-refused.md)
- [The audit of a second drill reported a fork](bugs/a-second-drills-audit.md)
- [A stalled command saw every node down](bugs/a-stalled-command-saw-every-node-down.md)
- [A variable overrode `--cluster`](bugs/a-variable-overrode-the-cluster.md)
- [An audit forgot what it had not checked](bugs/an-audit-forgot-what-it-had-not-checked.md)
- [An audit could not pass the upgrade if the old log took over 30 s to read](bugs/an-audit-of-a-long-old-log.md)
- [An audit of a healthy chain said that cash was not conserved](bugs/audit-false-cash-finding.md)
- [After a return to 0.1.0, every audit reported a fork](bugs/audit-fork-after-going-back.md)
- [Commands refused times that the manual allows](bugs/commands-refused-times-that-the-manual-allows.md)
- [One frozen ledger replica cost the commands 30 s a call](bugs/commands-wait-for-frozen-replica.md)
- [The documents disagreed in twenty places](bugs/documents-that-disagreed.md)
- [Renewed keys were ignored, and two values misread, in silence](bugs/files-that-were-misread-in-silence.md) (overturned by: [a-transfer-of-5-000-moved-five](bugs/a-transfer-of-5-000-moved-five.md), for the amounts of commands)
- [Health checks passed while nobody was paid](bugs/health-checks-passed-while-nobody-was-paid.md)
- [`init` wrote deployments that were unsafe or of no use](bugs/init-accepts-unsafe-deployments.md)
- [`init` misread values, and said false things of a running chain](bugs/init-misread-and-misled.md)
- [`init` removed voters if the chain was bootstrapped from a copy of the folder](bugs/init-removed-voters.md)
- [`init` gave a removed node's name to a new node](bugs/init-reuses-removed-name.md)
- [`init` put back an archive's old URL and window](bugs/init-reverts-archive.md)
- [A mistyped `set-confirmer` stalled the chain](bugs/mistyped-confirmer.md)
- [`ok-to-stop` passed, and stopping that host stopped the chain](bugs/ok-to-stop-missed-broken-links.md)
- [Old lists of voters came back, through `init`, a recovery and a restore](bugs/old-lists-of-voters-came-back.md)
- [Old receipts queued behind others' pages of the index](bugs/old-receipts-queued-behind-pages.md)
- [`status` and `audit` failed with the operator's own authority or a rotated token](bugs/own-authority-and-rotated-token.md)
- [The commands took a proxy's error for success](bugs/proxy-error-taken-for-success.md)
- [A replaced operator's certificate still worked](bugs/replaced-operator-certificate.md)
- [Three tests had been loosened with no second reader](bugs/second-reading-of-loosened-tests.md)
- [Nothing warned that a shared contract's customers can spend each other's cash](bugs/shared-contracts-had-no-warning.md)
- [`status` called a healthy chain stalled during a replacement](bugs/status-counted-newcomers.md)
- [`status` failed after a finished move](bugs/status-failed-after-a-move.md)
- [`status` passed while an rpc node could not use the second store](bugs/status-ignored-an-rpc-nodes-store.md)
- [`status` needed the file with every party's token](bugs/status-needs-every-token.md)
- [`status` passed when it reached no leader](bugs/status-saw-no-leader.md)
- [The documented systemd unit gave up, and could not read its keys](bugs/systemd-unit.md)
- [Tests starved each other in CI](bugs/tests-starved-each-other-in-ci.md)
- [Why some tests failed only now and then](bugs/tests-that-failed-now-and-then.md)
- [An audit passed although stored history was damaged](bugs/the-audit-passed-over-damage.md)
- [The bench passed runs in which it had missed a breach](bugs/the-bench-passed-what-it-had-missed.md)
- [The bench reported breaches that were none](bugs/the-bench-reported-breaches-that-were-none.md)
- [The demo's client called an accepted send a failure](bugs/the-demos-client-gave-up-on-a-slow-send.md)
- [The load generator misjudged statements, and could not read many](bugs/the-generator-misread-statements.md)
- [The generator blamed the nodes for its own deadline](bugs/the-generators-last-check-ran-out-of-time.md)
- [The package's unit could run an old binary, or be restarted unasked](bugs/the-package-could-run-or-restart-the-wrong-thing.md)
- [The page inferred what it could have asked](bugs/the-page-inferred-what-it-could-ask.md)
- [The operator's page said false things](bugs/the-page-said-false-things.md)
- [The page said more than it knew](bugs/the-page-said-more-than-it-knew.md)
- [The manual's systemd unit required the archive](bugs/the-unit-required-the-archive.md)
- [`status` and `audit` named the wrong cause](bugs/two-misleading-messages.md)
