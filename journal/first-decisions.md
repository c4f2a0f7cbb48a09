# Decisions made before any code

- **Topic:** Legs and the hold list
- **Summary:** The log stamps and cuts, builders have no leader, legs are held before the proof, and a hash has one outcome.
- **Overturned by:** Signed denials: [hold-list](hold-list.md). The gateway's check of every ID: [gateway-table](gateway-table.md). The rule for restarts: [bad-disk-rule](bad-disk-rule.md)

Each of these is a first guess that did not survive. **None of the evidence on this page is from the
real system**: it is a model, a mock or an argument, as each row says. Later entries add measurements.

## The livelock

A block has about 240 legs, a proof takes 15 s, and banks make about 900 edits a second that would
break a leg. A model (unlimited provers, free network, 100,000 live allocations, 20 minutes) gave:

| Policy | p99 to final | Legs kept | Proofs started per final block |
| --- | --- | --- | --- |
| Check, prove, rebuild on rejection | 365 s | 32% | 14 |
| Watch the ledger and rebuild at once | 591 s | 1% | 7,600 |
| Cap the unprotected legs in flight | 17 s | under 2% | 1 |
| Hold each leg before proving | 17 s | 100% | 1 |

The wrong guess was that reacting sooner must help. It restarts the whole pipeline on every edit, and
with 100 times more allocations it still gave 284 s against 71 s. The last row only assumed that holds
work; `leg-policies.md` measures three of the four on the real system.

## The rest

| First guess | What broke it | Chosen instead |
| --- | --- | --- |
| One builder has a lease and picks each block's range and time. | Argument: a rival that proposes an empty child first wins every height, and a wrong timestamp is permanent. | The log stamps and cuts, and builders have no leader. |
| The builder says why it dropped a leg. | Argument: verifiers would confirm a false reason. | Harrowgate signs denials. |
| A hold ends when its allocation expires. | Rough model: a 3 s ledger stall sinks the pipeline 10% of the time, and a 10 s stall 74%. | Expiry waits for holds, like an edit. |
| The ledger's check of settled IDs is enough. | Argument: two equal legs in one block share a hold and sink every rebuild. | The gateway also reverts on a used ID. |
| A restarted replica may vote once it has caught up. | Exhaustive model with one wiped disk: committed entries were lost, with three replicas and with five. | Rejoin on a fresh entry; larger elections with boot nonces. |
| Resending refused bytes is a new attempt. | Argument: a copy delayed in a paused node settles a withdrawal already reported as refused. | One outcome per hash. |
| A refused transaction has no receipt. | Mock with real clients: cast, viem and ethers wait for minutes, and viem reports success once the nonce is reused. | A failed receipt. |
| Always prove each block twice. | Model, 15 s proofs: worst wait 24 s with 8 provers and 22 s with 10, against 17 s. | Twice only with provers to spare. |
