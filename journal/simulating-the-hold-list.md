# What the simulation found in the hold list

- **Topic:** Testing
- **Summary:** The simulation plays contract-made legs, liars and forgers.

**Problem.** The [earlier simulation](simulation.md) passed 10,000 seeds of a design that could halt for good, because its wallets only called the gateway directly.
It also appended with a command that production never used, and moved its banks' clocks along with Harrowgate's, which hid every effect of a wrong clock.
The hold list's own model had left out queued transactions, full and empty blocks, kept ends and skew.

## How it checks

- **An oracle, not a second call to the same function.** Harrowgate and the builders share one test of legs, so a bug in it would make them agree. Before each call applies, the
  simulation judges its legs from what banks can read, with its own record of the holds, and requires the same answer in both directions. Two planted bugs in the shared test are caught this way.
- **The list is predicted, not only watched.** After every command, the simulation works out where the list should have been cut, if at all. So a cut that goes too far fails like one that is missing.
- **One follower hears everything at once.** The first entry that it does not ask for must be the liar's, or follow a forged record.
- **Every kind of event is counted,** and the quick set fails if one never happens. That showed at once that 20 seeds had no lapse, so the hold time is now drawn too.

## Results

Seeds 0 to 9,999 pass. They committed 244,944 blocks, with 187,714 legs and 380,443 denials, through 51,466 wrong predictions, 12,032 freezes that cut the list, 742 lapses,
26,371 objections and 17,297 void records. The run came before the change to a builder's wait for its copy. Seeds 10,000 to 11,999 ran after it, and pass too.

Behind 10,000 bad legs that depend on each other, the builder made 3 or 4 calls to Harrowgate in that second, counting the next block's end. The legs were `refusing` within 160 ms,
and another wallet's payment was final within 60 ms of the floor. A hop takes 20 ms there, and execution takes no time.

**No seed found a broken promise in the product.** That proves little by itself, so 22 bugs were planted, at least one for each rule of the list. The 60 quick seeds catch 19.
The other three only cost round trips (no wait for edits, no copy, no settled IDs), and scenarios that count calls catch them. Two older planted bugs were dropped:
skipping the check of the parent, and of the legs' fold. Harrowgate now also compares a block with the list, so we expect neither to have an effect by itself; the ledger's own tests cover both checks.

On the way, at least eight seeds failed for faults of the simulation:

- Three said that a rebuilt block had another end. The check assumed that rebuilt blocks start where the lost ones did. Where blocks fill up, a new denial moves the later starts,
  and the kept ends then go to the new blocks in order. The check now stops at the first block that starts elsewhere.
- Five never finished. The liar had used the only builder's name, and the objection landed just after the operator had lifted the bars. Stopping is right there.

What it did find was lost time, all through scenarios with a bound on the wait:

| Finding | Cost | Where it is described |
| --- | --- | --- |
| A lead that could not reach the provers kept the lead | 5 s on the longest wait | [Naming ends](naming-ends.md) |
| A lead with a stuck copy kept the lead | 290 ms for each bad leg | [The builder's copy](the-builders-copy.md) |
| A rebuild sent the whole backlog once for each lost block | A wrong prediction for each | [Naming ends](naming-ends.md) |
| A lapse can fall within the first proof after an outage | One proof time; fixed by lapsing early | [Naming ends](naming-ends.md) |
| A late copy with under 500 ms to go was not cancelled, but its prover was counted as free | Up to 260 ms, with 8 provers | It is now cancelled unless it has under 50 ms to go. |

Backing off the question to a silent prover was tried, and taken back. It made recovery slower, by up to 750 ms.

## What it leaves out

Raft, the rpc node's admission and history, signatures on the feeds, the table of settled IDs on disk, the upgrade from version 1, and the time that execution takes.
