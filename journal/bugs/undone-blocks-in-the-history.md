# An rpc node kept undone blocks for good

- **Topic:** Restores and recoveries

**Found by** two models that tested forced recoveries from outside, one as an operator and one with power cuts.

**How it showed.** An rpc node was down while the ledger was forced to go on from a replica that lacked a few blocks. It came back ready, with no alarm. It called an unpaid
withdrawal `settled`, and gave `null` for a payment that was made after the recovery. Emptying its folder did not help.

**Cause.** Histories were compared by position. The watchdog started from the checkpoint, and the history is up to a dozen blocks ahead of that. The writer skipped any number that
was stored, so the new blocks at those heights were never written. The node archived the mixed catalog, and took it back on the strength of its last hash alone. The check before each read
compared only the head's number, so a running node also answered from an undone head until its watchdog next asked.

**Fix.** Before it replays or serves anything, a node compares its newest stored block with Harrowgate's signed feed. The writer compares each block, and its parent, with the hashes that it
has stored. The check before a read compares hashes too. Each raises `ledger_contradicted`, and replaces nothing.

The last block vouches for the rest only if the history is one chain, and release 0.2.0 may have left mixed ones on disks and in archives. A catalog now ends with a byte that says so, which that release
does not read. Without it, and if Harrowgate has ever been forced or restored, every block is compared once. A mixed history on disk raises the alarm, and a mixed catalog in the archive is taken back only up to its first undone block.

**Rejected.** Giving the watchdog the history's last block passes any higher head. Comparing every block at every start would read the whole archive.

**Tests.** `undoing` in `crates/rpc/tests/node`.

One of them failed now and then, and the test was at fault. It made a catalog of release 0.2.0 by cutting off one byte, and a later field had made that two, so the mark stayed. It passed only
when the first catalog to be uploaded ended before the undone blocks. It now checks what it cuts off, and waits until the catalog covers them.

**Cost.** A start makes up to four more calls to Harrowgate. The first start after the upgrade, on a chain that has been forced or restored, reads the head of every block, 32 at a time. That was not timed on a long chain.
