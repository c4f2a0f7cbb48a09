# Draining

- **Topic:** Operating
- **Summary:** On SIGTERM each role hands over through the mechanism that already replaces it when it fails, and one command says when the next host may go.

**The problem.** A node exited at SIGTERM, as it would in a crash. A model that tested release 0.3.0 from outside restarted every node in turn, and wallets waited 13 s over the floor. The provers alone cost 11 s, and all other roles 1.2 s.
Five hosts that rebooted in turn cost 9 and 14 s. A prover was ready again at once, so an operator who waited for `/ready` killed both copies of a proof within its 15 s.

## The design

Every role already had a way to be replaced when it fails, which waits for a timeout. A drain uses that same way, and only removes the wait, so it adds nothing that safety rests on.
Each part of a node takes a named *hold*, and the process exits when none is left. The names are what `status` prints. The signal's own thread keeps the time limit, since the others may be stuck.

| Role | Built | Not built, and why |
| --- | --- | --- |
| Raft's leader | It stops taking writes, waits for those in flight, and says in its probes that it resigns. Followers desert it, as they would a slow leader. | openraft's transfer of leadership would be a second kind of election, beside the policy that orders candidates by speed and by whether they vouch. Deserting alone would leave the writes in flight in doubt, and the old leader with the longest log. |
| The lead builder | Its answer to the standby's ping says that it drains, and it ranks itself one place later. It stays until another has extended the list. | Exiting at once is nearly as good, as the table below shows, but not if the standby is still catching up. |
| Prover | It refuses new jobs. It finishes its own, unless a prover that stays has the same blocks and is as far. | Moving a proof would start it from zero. Always finishing is simpler, but keeps a host for up to a proof's time in vain: in one run of 18 drains the median took 0.16 s. |
| Verifier | Its standby starts at once, and it confirms until that has caught up. | A standby's own patience is 1.25 to 5.4 s, and at a high rate its start does not fit in a proof's time. |
| Public ports | A notice, and then each connection ends between two requests. | Closing once traffic has stopped would guess wrong at a quiet node. `Connection: close` from the start would cost a balancer a handshake for each request. Closing idle connections at once races with the next request, and viem does not repeat a send. |

## What each gains by itself

Twelve small clusters ran side by side on an idle 32-core AMD EPYC, once each. Each had 200 payments a second, half from stock wallets behind a balancer, 1 s blocks, and one 6 s proof a block.
In each, one role's leader was killed, or got SIGTERM, and came back 14 s later. With no fault to speak of, the worst window is about 0.13 s over the floor, and the slowest acceptance about 0.16 s.

| Role | What shows it | Killed | Drained |
| --- | --- | --- | --- |
| Prover | The worst window, over the floor | 5.74 s | 0.13 s |
| rpc | Stock wallets' calls that failed | 316 | 0 |
| Log | The slowest acceptance | 0.43 s | 0.16 s |
| Ledger | The slowest answer to a bank | 0.40 s | 0.09 s |
| Builder | The worst window | 0.13 s | 0.12 s |
| Verifier | The worst window | 0.13 s | 0.12 s |

So with a small state, the builder's and the verifier's drains gain nothing: a standby is in time anyway. They are kept for a large state, where a verifier's drain waited up to 6.4 s for its twin. Nobody has timed a kill there for comparison.
A resignation took 40 to 50 ms at 25,000 transactions a second, from the last write taken to the successor's first entry. What the last checkpoint saves was not measured apart.

## Whole rolls

[The manual](../docs/maintenance.md#what-maintenance-costs) has the three runs. No drain in the two at the reference load reached its time limit, and the longest proof stage was 15.2 s, so no proof was lost. Resignations took 10 to 20 ms.
Five hosts restarted in 93 s, and the upgrade's eight turns and activation took 155 s. All 110 nodes ended with a promise of version 5.

Their worst windows, 0.56 and 1.20 s over the floor, miss the target of 0.5 s, and the cause is not known. They are of payments sent from 4 and from 1 s into the run, before the first drain at 20 s. But those became final after it.
So it may be the start of two clusters of 110 processes on one machine, since sealing took up to 3 s at some point. Or it may be the first turn, in which many standbys start at once, since confirming took up to 1.1 s at some point. No run without maintenance was made beside them.

They were run again with 50 s of calm first, each on 16 cores of a host that was short of CPU, and with the stages of the slow payment in every 10 s. Calm windows were 0.10 to 0.24 s over the floor, so it was not the start.
The restart's worst was 0.94 s, and the upgrade's 1.50 s. There were two causes.

| Cause | How it showed | Remedy |
| --- | --- | --- |
| Two blocks in a row waited for a prover, when one turn began just as the last had ended. | Their proof stage took 16.0 s. | [The table of jobs](a-table-of-jobs.md) has since replaced the builders' guesses at which provers are there. |
| Eight to twenty verifiers load their checkpoints at once, with eight threads each, beside the leaders. | In those seconds every stage was slow, and acceptance had a p99 of 0.3 to 0.9 s, against 0.1 to 0.2 s. | A state of over 16 MiB loads on a few threads of lower priority. |

The second cause is inferred from the timing, and belongs to a machine that runs everybody's verifiers. With four participants on 3 busy cores, in one run each, the lower priority took the slowest acceptance from 87 to 43 ms, and the worst window from 0.11 to 0.04 s.
With both remedies, and a host that was not short of CPU, the restart at the reference load was 0.34 s over. Other changes had also made the replicas cheaper by then.

At `53a8738f`, alone on 32 cores, the upgrade was 0.20 s over the floor, with five elections in one group and four in the other. Killing both leaders in the activation raised that window's p99 of acceptance to 0.30 s, and hardly showed in the time until final.
A few commits earlier, the roll with 1 s blocks ran at 36,000 a second, half of the 72,000 that the machine then carried. It was 0.15 s over, and its slowest payment took 8.35 s. Builders and verifiers were back in 12 s at most, and rpc nodes in 19 s. Nothing had been changed for either run's sake.
An earlier try of the upgrade, on 16 cores of a host that was short of CPU, lost its report to a time limit.

## Mistakes

- **A prover left its job to a later copy.** It compared the other's progress when that answered with its own when it had asked. On a busy machine the call took 0.43 s, which hid that the copy had started 0.45 s later.
  Two of 88 blocks lost half a second. The first guess was a shortage of provers, but every block had found one within 80 ms. It now compares with its own progress when the answer comes.
- **Ready was not caught up.** A builder or a verifier was ready once it had reached the log's end as of its own start. Under load it is behind again by then, and `ok-to-stop` would have let the lead go. It must now come within 2 s of the hold list. This was found by reading.
- **Ready is not yet in the balancer.** With two rpc nodes, a balancer that adds more slowly than it drops would be left with neither. `ok-to-stop` now waits out the notice for the one that has returned. This too was found by reading, since the bench's balancer does both at the first check.
- **`is_ready` has two meanings.** An rpc node that is not ready takes itself for behind, and ends its subscriptions all at once. So a drain fails only `/ready`, and not that.

## When the next host may go

The least condition is that a quorum and one node of each role stay. With five replicas that lets a second host go while the first still reboots, which leaves no slack. So the command waits for every other node, and the operator names those that are gone, as for an activation.

## Where a return's time goes

At 25,000 transactions a second, with 4,000,000 wallets, and with every node on one machine that used about 26 of its 32 cores:

| Role | Loading its checkpoint | Ready after |
| --- | --- | --- |
| Builder | 5.3 and 8.1 s | 16.7 and 22.8 s |
| rpc | 6.7 and 9.8 s | 15.5 and 19.4 s |
| Verifier | 7.8 and 8.9 s | 12.8 and 25.2 s |
| Ledger | | 6.6 s at most |
| Log | | 2.6 s at most |

A follower must execute the blocks in flight, its time away and its time loading, while the load goes on. Nothing here made that faster, apart from the last checkpoint. A quicker load would gain twice.

A starting node's public port used to take connections and answer nothing, so a client with no balancer waited there until its own timeout. It now refuses them. That fails calls that would have waited through the start of a lone node, but those were already refused while it was down.

## Found from outside

A model that tested the finished commands found three faults.

- **`ok-to-stop` failed open.** It said yes at once for a host that was down already, but "down" only meant no answer. From a machine that reached no ops port, the runbook's loop would have restarted every host with no wait. The shortcut is gone.
- Removed replicas that still ran kept their old lists of voters, and the union of all lists made a group of three seem five. The leader's list now counts alone.
- At a full stop the log's leader took 51 to 58 s to exit. Its waits followed the time of an election, which grows with the silence of peers that have gone. They are now fixed when the drain begins.
