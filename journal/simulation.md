# What the simulation covers, and what it missed

- **Topic:** Testing
- **Summary:** One seeded simulation drives the real state machines.
- **Overturned by:** Its wallets and checks: [simulating-the-hold-list](simulating-the-hold-list.md)

The simulation drives the real log, ledger, builder, prover, verifier and chain. Each Raft group is one
linearizable machine that can be away, reload from its tables or have its clock jump. openraft brings
its own timers and tasks, so including it would have cost exact replay; replication has an exhaustive
model and process-level tests instead. The rpc node's door and history are not in it either; its view of
the chain is.

## It found nothing at first, which proved nothing

The first 3,000 seeds passed. So bugs were planted (`tests/planted-bugs/run`), and one was **missed**:
skipping Harrowgate's parent check. Honest builders only submit the child of a committed head, and
verifiers forget a losing branch as soon as the head moves, so nobody in the simulation could ever hold a
confirmed block with the right number and the wrong parent. The rogue builder now hoards confirmations
for blocks further up a branch, and submits them when their height comes.

## Three wrong expectations in the scenarios

- "A freeze touches the transactions refused with `bank_frozen`." It also breaks holds that a revocation
  was waiting on, and those legs are then denied as `allocation_revoked`. The test now works out from the
  allocations which transactions need the frozen bank.
- "No doomed block is ever submitted." One was: its proof finished in the same 100 ms as the freeze, before
  any heartbeat could say so. Harrowgate rejected it, as it should. The test counts from the next heartbeat.
- "With exactly enough provers nobody waits past the floor." One transaction waited 10.2 s against a floor of
  6.5 s, because it was parked behind its sender's missing nonce. The wait is now counted from when all its
  earlier nonces were in the log, and the slack was tightened from 500 to 350 ms.

## One seed in 10,000

Seed 6889 stalled for good. Both of its two provers had made garbage for the same block while they were faulty, and each
kept that "proof" for builders that ask late, so they went on giving it after they were healed. A builder that gets a bad
proof now tells the prover to forget the block. The fix did nothing at first, because the simulated prover, unlike the
real one, only looked at a cancellation while it had a job. The seed is kept as a test.

A second reading found that change right: the simulated handler now does what the real one does, no assertion moved,
and storms still lose cancellations. But a seed's story changes whenever the builder sends one message more, and
seed 6889 now passes with the fix taken out. So the stall has a scenario of its own, which fails without the fix
and with the old handler. Its first version passed without the fix too: it had legs, and a lapsed hold replaced the
spoiled block. It now has one payment.
