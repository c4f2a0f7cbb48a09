# `--replace` is optional, and a claim without it stops nobody

- **Topic:** Operating
- **Summary:** `--replace` is optional, and a claim without it stops nobody.
- **Overturned by:** That the flag is optional: [woken-hosts-still-served](bugs/woken-hosts-still-served.md)

## The problem

No command may stop a live chain unless it names it, since a chain that is silent in the archive may only have lost the archive. The model of [epochs](epochs.md) kept that promise by making every claim name what it replaces.
But no restore or recovery that follows the manual of 0.3.0 has such a flag, and a devnet starts a restored chain by itself.

## The two designs

| | Required | Optional |
| --- | --- | --- |
| A claim with no flag | Is refused | Is made. It stops nobody, and gives up only what its command has reported. |
| The old chain is running and reaches the archive | Refused | Its leader voids the claim within the 3 s that the command waits. |
| The old chain is cut off, and returns | It stops. | Both go on, and `status` fails on both until one is named. A restore meanwhile asks for `--history`. |
| The archive is away | The group must go on anyway, so its late claim names nothing. | The same |
| Runbooks and scripts for 0.3.0 | All fail at `bootstrap` or `recover`, during a disaster. | They work, unless they would undo a restore or run beside the chain. |

Both ran seeds 0 to 1,499 of the search. With the flag required, the operator copies it from the refusal. With it optional, half of the commands have none.

| | Required | Optional |
| --- | --- | --- |
| Chains stopped without being named; events dropped unasked; numbers given twice | 0; 0; 0 | 0; 0; 0 |
| Restores from the archive that needed neither `--history` nor `--accept-loss` | 2,133 | 2,030 |
| Restores and drills that asked for `--history` | 2,360 | 2,767 |
| Leaders' looks that found their epoch contested | 4,980 | 9,184 |
| Groups stopped by name | 9,369 | 8,600 |

## The choice

It is optional. Requiring it adds no safety, and saves none of the code for contests, since late claims cause those too. It halves the contests, so the manual says to give the flag, and `restore` and `recover` print it.
The other design is the commit "Require every claim to name the epochs that it replaces".

The price is that old hosts which nobody named go on serving until somebody does, as they did in 0.3.0. The wait of 3 s only spares the operator a contest: the search lets it end at any moment.

Taking silence for death, so that a claim with no flag replaces whoever does not object, is the planted bug `take-silence-for-death`. The first seed catches it.

A list that leaves out an epoch is refused, and not taken in part. An operator who names epoch 1 when there is an epoch 2 may not know that somebody else has already restored the chain.
