# Large batches closed one another's connections

**Found by** a model that sent large, allowed batches from several clients at once. The bound on unread replies had brought it in.

**How it showed.** Four connections each asked for 105 MiB of receipts, and read at once. Of 134 batches, 132 lost their connection before any reply, with no error that named a limit. With eight clients the node reached 2.2 GiB.

**Cause.** A batch's answers count as they are made, and a connection that had held them for 1 s without reading was a hoarder, although there was nothing to read yet. The oldest was closed first, which was the one nearest to its end.

**Fix.** Time counts from when a reply can be read. A batch that finds no room gets -32005 for the calls that do not fit, and closes no other batch that is being answered.
A single call still takes room from a client with over twice as much, so that slow batches cannot keep everybody out.

**Test.** `a_batch_that_is_slow_to_make_is_not_taken_for_an_unread_reply`.

**Cost.** While others' unfinished batches fill the budget, a batch's answers past the connection's reserve get -32005, where the same calls alone would get room.
