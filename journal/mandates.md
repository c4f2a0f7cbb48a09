# Mandates: going on without a participant

- **Topic:** Builders and provers
- **Summary:** A participant names deputies. Seals are checked at every commit, and Harrowgate remembers each absence.

## The problem

Every participant's verifier had to confirm every block. A model that tested release 0.3.0 took one participant down for 60 s, and every wallet waited 62 to 64 s longer. A stall also refuses good payments, 1.3 to 2.2% in that run, because edits overtake their legs.
Twins and standbys do not help when a whole bank is away. Forty participants that are each up 99.9% of the time give 0.999⁴⁰, or 96%.

The brief wants each participant to accept each block, so a quorum imposed by the operator was not an option. Only a participant may relax the rule, and only for itself. Canton's parties do the same, by naming several hosts and a threshold.

## What a small model found before any code

A search of every state of one honest participant, whose three peers sign a false block, broke the first draft in six ways. Each mend was then left out in turn.

| The draft allowed | Mend |
| --- | --- |
| A commit that was examined before the mandate ended, and applied after | Check again at the commit |
| Replaying an ended mandate after the participant was removed and admitted again | The sequence number outlasts the removal |
| An ended mandate that came back with a restore | Recoveries end every mandate, and signatures name the recovery |
| The operator signing a mandate with a key of its own | A key that the operator replaces loses its mandate and its places as a deputy |
| A builder that simply does not ask a participant that disagrees | Verifiers record their seals at Harrowgate |
| A recorded dissent that an examined commit ignores | Check again at the commit |

With all the mends, 187 states were left and one attack: the dissent is still on its way. No protocol can tell that from an absence, so it is stated as the price.

## What changed while building it

**Seals do not raise the epoch.** The plan was that every dissent raises `confirmers_epoch`, so that the commit checks again. But Harrowgate cannot know that a seal is a dissent until it sees the builder's block.
Raising it for every seal would make each builder and verifier read the participants again 20 times a second, and put 40 signature checks in the state machine for most commits.
The check of mandates and seals needs no signature, so the machine now runs it at every commit, whatever the epoch. That is stricter than the plan. Mandates, keys and suspensions still raise the epoch, because builders must hear of them.

**A seal is compared by height, not by parent and hold list.** The plan covered no other block "for the same parent and hold list". A false block can take one entry more or fewer than the true one, and would then have had no dissent against it.
Now any other block at that height is refused while the list still passes through the seal's last entry. This also stops the block after a false one.
Two different seals for one height cover nothing. If the later replaced the earlier, whoever can issue a verifier's certificate could erase a dissent.

**Harrowgate remembers where an absence began.** "A verifier that returns checks what it missed" first looked like one flag, to check signatures while replaying. But a verifier with an empty disk does not know what it missed, and its usual start, a peer's snapshot, would skip the false block altogether.
So the ledger keeps the first missed block until the participant confirms one again. No further message is needed, since a verifier can confirm only after it has checked everything since its start.
The verifier asks again after a snapshot has arrived, because an absence can begin during the transfer. The cost is that a cold start after a long absence replays from an archived snapshot, while the mandate covers it.

**A commit's record has epochs, not mandates.** A mandate with 39 deputies is about 1.9 kB. Thirteen of them in every block's record would be 1 GB of archive for each day of absence. Each statement is recorded once instead, under the epoch that it began, and a commit lists the epochs.

**Changes of key are kept, not applied.** Rewriting stored mandates when a deputy changes its key would leave the audit nothing signed to check. Harrowgate keeps each participant's last 32 signed changes, and follows them forward from the key in the mandate.
Going forward matters: if a deputy leaves a stolen key and the operator sets that key back, it does not count.

**A new key signs too.** A confirmation does not name its signer. A participant could therefore have taken another's public key, and one signature would have counted twice towards two thirds and towards a mandate.

**Nobody asks until somebody has signed.** One flag in the heartbeat keeps builders and verifiers from making any new call on a chain without mandates.

## How long a builder waits

| Option | Cost |
| --- | --- |
| Submit as soon as the mandates allow | The slowest third would be stood in for in every block, though present. Their guard would rest on seals alone, and the alert would mean nothing. |
| Wait a fixed time in every block | That time on every payment for the whole absence, and a queue if it exceeds the block interval |
| **Wait 200 ms once, and again only after a confirmation** | One block for each absence. A verifier that refuses connections costs nothing. |

A returning verifier answers "unknown" while it catches up, so an answer cannot count as presence: only a good confirmation does. It counts even if it arrives after the block has gone ahead, or a distant participant would never be waited for again.

## What the simulation found

Two honest participants play against all the others and the operator, for 500 steps a seed. Seeds 60 to 1,059 passed. They had 9,766 commits under a mandate, 2,548 submissions stopped by a dissent, 92 more stopped after they had been examined, 35,024 replays and 5,628 restores. In 1,060 cases a participant had missed a false block, and each found it.

A run that finds nothing proves little, so a bug was planted in each of 26 rules. All were caught: 24 by the 60 quick seeds, and the two on how long a builder waits by scenarios. They were switched on one at a time in a single build, to save a build for each.
Three are caught by only three seeds, and a seal that replaces a dissent by one. A change to the simulation's draws could lose those, so run `tests/planted-bugs/run` after one.

## Measured

The reference load, with 40 participants and `--deputies 20`, ran in release on 16 hardware threads of a 32-thread AMD EPYC machine without AVX-512. Another cluster was running on the other 16. Every process and the generator shared those threads.

| Run | Worst window's p99, above the floor | Longest gap between commits | Turned away |
| --- | --- | --- | --- |
| No fault and no mandates | 0.13 s | 2.07 s | None |
| `participants-away`: 13 away for two minutes, and back cold, twice | 0.68 and 0.69 s | 2.32 and 2.33 s | None |
| 14 away for 20 s | 21.4 s | 23.4 s | None |

With 14 away, `status` said `waiting for any 1 of participant-01, participant-03, …`.

The target was 0.5 s, and it was missed. In both runs the worst window came after the return, and not during the absence. Confirming and committing never took over 200 ms.
The verifiers used 1,030 to 1,110 s of CPU, where the run without a fault would predict about 710. The likely cause is that the standbys took their loading twins for dead, so 26 processes replayed the absence at once, at the priority of the builders.

Two changes followed. A standby now waits for a twin that is getting further while blocks commit, and missed signatures are checked at a lower priority. **Neither has been measured.**
If they do not suffice, the next step is to execute the missed blocks at a lower priority too. That needs a thread that is thrown away afterwards, since a thread cannot take its priority back.

## The cold return, measured again

At `e0ef596f`, `kestrel bench workloads/faults/participants-away.toml --deputies 20` had a worst window 0.044 s over the floor, in one run on an idle 32-core machine without AVX-512.
The earlier runs had only 16 threads each, so this does not show how much of the gain is the quicker start's.

## A distant participant

The wait for a present participant was two round trips to the log's leader. Once [the lead builder had moved to that leader's site](round-trips-between-sites.md), that was nothing, so a verifier over 200 ms away was stood in for in every block.
Each verifier now has its own round trip, the shortest of its last five answers. Answers of over 500 ms are left out, or one slow participant could slow every block in spite of its mandate.
A new lead has timed nobody, so it allows four times what its calls for holds take, which covers a handshake. Using that time for all would be wrong where two sites are close and the third is far.
After this change all 26 bugs were planted again, each in its own build, and each was caught.
