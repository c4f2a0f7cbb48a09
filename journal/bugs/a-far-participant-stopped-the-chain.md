# A participant 400 ms away stopped the chain

- **Topic:** Links and followers

**Found by** a model that tested the core from outside, in a sweep of delays. Release 0.2.0 has it too.

**How it showed.** With both verifiers of one participant 400 ms away each way, and all else near, the head stood for as long as the delay lasted. Every node was ready. At 350 ms it made a block a second.

**Cause.** A call for a confirmation got four round trips to the *provers*, and at least 750 ms. Each answer came after its call had been dropped, and the retry had the same limit.
Judging transfers by their progress had not helped, since nothing moves while a small call is on its way.

**Fix.** That call no longer depends on any distance. A short limit is for going elsewhere, but every verifier is asked at once, and a retry would only follow the first call down the same connection.
The connection's pings end a call to a verifier that is dead or cut off. Doubling a limit for each verifier would have kept state to no purpose.

**Test.** `injecting::blocks_commit_with_every_verifier_far_away_and_the_provers_near`.

**Cost.** None was measured. A participant's round trip still adds to each block's wait, and one of over 3 s fails the pings.
