# Formats for amendments, mandates and provers' jobs

- **Topic:** Replication
- **Summary:** Specified, and not built.

Three planned features change the same few types, so their formats were settled together, to check that [the encoding](an-encoding-that-can-grow.md) has room for them.
The rest is argued and not measured. Until version 4 is released they may join it. After that they need version 5.

Every new command is a last variant that holds an `Extensible` struct. Every new row is `Extensible`, and absent until it is first needed.

## Amendments

This is the first plan. [Amendments](amendments-at-a-block.md), [blocking](blocking-wallets.md) and [rotation](rotating-service-keys.md) are built, and say where and why they differ from it.

| Where | Addition |
| --- | --- |
| `Amendment`, which is hashed | `wallets: Vec<(Address, bool)>` after `recoveries`: at most 1,024 addresses to block or unblock, in order |
| `Action` | `Amend { min_gas_price: Option<u64>, … }`, with an option for each parameter that may change, and `SetBlocked { wallet, is_blocked }` |
| `Done` | `Amended(u64)`, the first block under the change |
| The ledger's row `amendments` | The head's `Params`, and at most 64 waiting changes, each with its first block |
| `Heartbeat` | `amended_at`, the last committed block that had an amendment, and `keys_epoch` |
| A call to the ledger | `GetParams {}`, answered with `{ amended_at, params, prover_keys }` |
| The log's `Request`, and its row `params` | `SetParams { recovery, amended_at, params }`, which is ignored unless the first two are later than those stored |

- `Params` stays frozen, and an amendment carries all of it. It already has the prices, limits, times and three keys. The chain's ID, its creation time and the leg policy never change. A new parameter goes in a later form of `Amendment`.
- The command carries only what changes. With whole parameters, two officers who changed different ones would undo each other.
- A change is tied to a block's number, which is the head's, plus the blocks on the list, plus one. "The next block to open" would come earlier if the list were cut back, and the reply has named a block.
- Blocked wallets are kept in a system account's storage. The state root then covers them, and checkpoints, snapshots, rewinds and past state need no new format. The whole set in each amendment would grow every manifest that has one.
- Followers read parameters from their block's environment, as now. The ledger judges a question by the last amendment on the list, and a commit by its own block's.
  The log and the provers follow no blocks. The log's leader already reads Harrowgate's head four times a second, and proposes `SetParams` when `amended_at` moves. Provers read the same call.

An amendment needs a commit, so whatever may have to end a stall changes at Harrowgate at once:

| What | Format |
| --- | --- |
| The hold time | The row `hold-time`: the operator's value, its cap, and how often it has [doubled](slow-proofs.md). `Action::SetHoldTime` changes the first two. A deadline that was given is stored with its allocation, and never moves. |
| The prover's key | The row `prover-keys`: each key, with the first and last block that it may prove. Two may overlap, so that proofs in flight still commit. Verifiers read the list when `keys_epoch` moves, and the audit reads it too. |
| The ledger's key | `SignedUpdate` gains `handovers`: each later key, signed by the one before under `kestrel/ledger-key/4`. A follower with only genesis can then check a relayed update. It refuses a key once it has seen its successor in the same recovery. The file `signed-head` must then be stored as `Extensible`. |

## Mandates

These are built. [Mandates](mandates.md) says where and why they differ from the first plan.

A participant signs `Mandate { participant, recovery, sequence, any, deputies }` under `kestrel/mandate/4`, and `NewKey { participant, recovery, sequence, key, possession }` under `kestrel/participant-key/4`.
Both are frozen postcard, since they are signed. `deputies` maps names to keys, and `any = 0` ends the mandate. `possession` is the new key's own signature.

| Where | Addition |
| --- | --- |
| `Command` | `SetMandate` and `ReplaceKey`, each a `Signed { statement, signer, signature }`; `Sealed { participant, seals }`, where a seal is `{ number, holds, block }`; and `Suspend { participant }`. Signatures or the verifier's certificate authorize them, so they are not a token's `Action`. |
| The row `participant-NAME` | Its sequence number, mandate, suspension, last 32 changes of key, and the first block of its present absence. It outlasts the participant's removal, so that nothing can be replayed. |
| The row `seals-NAME` | At most one seal for each block on the hold list. It is apart, since it changes with every block and a mandate is long. |
| Records of history | Each statement as it was signed, under the confirmers' epoch that it began; and for each commit that used a mandate, the epochs of the statements on which it rested |
| `Heartbeat` | `may_have_mandates`. Until it is true, nobody makes any of these calls. |
| Calls to the ledger | The two statements, `RecordSeals`, `Suspend {}` and `GetMandates {}` |
| `Rejection` | `TooFewOwnConfirmations` and `Dissent { participant }` |

`Submission`, `Confirmation` and the stored `ValidationContext` did not change. A builder leaves out the absent participant's confirmation, and the ledger works out who was stood in for.
A list of them in the submission would be one more claim to check, and would need a second form of the commit's Raft entry and of its archived record.

## The table of provers' jobs

This was the plan. [The table that was built](a-table-of-jobs.md) is in the leader's memory, and has no stored format.

The table is state of the log's machine, in the row `jobs`, and not records in the log. Records are hashed into blocks and archived for ever, which renewals are not worth.

| Where | Addition |
| --- | --- |
| The row `jobs` | For each block: `{ header, builder, posted_ms, leases }`, with at most two leases `{ prover, site, job, until_ms }`, at different sites. Each builder may have as many blocks as can be in flight. |
| The log's `Request` | `PostBlocks { builder, head, headers }`, which replaces that builder's blocks; `Lease { prover, site, job }`, which takes a job or renews one; and `Release { prover, job }` |
| The log's reply | It becomes an enum of an append's answer and a lease's. Replies are never stored. |
| A call to the log | `GetJobs {}`, for `status`, the page and draining |

- Names and sites come from the caller's certificate and the topology, and are put into the command before it is proposed, since `apply` may read neither. A lease ends by the log's time.
- The machine chooses the job, so two provers cannot take the same lease. It writes today's `Order` and `OrderWith` records when it grants one, and a published `Proof` removes the block. So followers need no new record.
- No promise rests on a lease. A recovery of the log empties the table, and builders post again.
