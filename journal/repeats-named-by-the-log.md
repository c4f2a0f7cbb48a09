# Letting the log name the repeats

- **Topic:** Wallets and the public ports
- **Summary:** The log remembers a few seconds of fingerprints, so a send waits for no feed.

**Problem.** To tell [a repeat](repeated-sends.md), a node appended and then waited until its own feed had brought the log up to its copy. If the feed
stalled, it gave up and returned the hash, so two equal payments could both look made. Every send also paid for the wait, and a node had to guess whether an
earlier copy came from its own retried call. That guess had been wrong three times.

| Option | Verdict |
| --- | --- |
| Answer "in doubt" when the feed stalls | It is true, but one slow feed would then fail every send at that node, although the log took them all. |
| Ask the leader for the missing records | It is a second feed, and every send still waits for one of the two. |
| Send hashes beside the batch | 8 to 32 more bytes on 160, through every replica's Raft log. |
| Remember in the leader only | A new leader would have forgotten, just when calls are slow and retried. |
| Let the log drop repeats and retried calls | Then the table decides records, and a replica that rebuilt it wrongly would fork. |
| **Every replica remembers fingerprints, and only the reply uses them** | Chosen. |

We had ruled this out because batches are opaque. But their signatures and keys are not compressed, and lie at fixed places at the end. Eight bytes of `s`
and eight of the key identify a transaction, at no cost in bytes. Eight alone would have called a new payment a repeat about once in four years at 400,000 a second.
`s` alone will not do either, since keyless deployments share theirs. A signature shorter than 65 bytes is now padded, or one crafted transaction would shift the
fingerprints of its neighbours.

Three details were wrong in the first sketch.

- **500 ms of memory is too little.** What counts is when a send reached its node, and an append can take 5 s through an election. So the log remembers 7 s, and
  gives the first copy's time. The node decides. Tables are kept by the second, so a prompt call looks in two, and nothing is ever deleted singly.
- **The latest copy is the wrong one to report.** A client that resent every 400 ms to a node with a stalled feed would never get its hash. The log looks back a
  full second and reports the earliest.
- **A retried call must not repeat itself.** Each call has a number, which is stored with its batch, so that a restarted replica gives the same replies.

**What it gives up.** A node may now answer before it has read its own copy, so a different transaction for the same nonce that follows within milliseconds is accepted and
then refused, where it might have been turned away. That race always existed between two nodes.

The tests of a stalled feed and of two retried calls both failed before the change, with two successes.
