# Large batches closed one another's connections

- **Topic:** Admission and load

**Found by** a model that sent large, allowed batches from several clients at once. The bound on unread replies had brought it in.

**How it showed.** Four connections each asked for 105 MiB of receipts, and read at once. Of 134 batches, 132 lost their connection before any reply, with no error that named a limit. With eight clients the node reached 2.2 GiB.

**Cause.** A batch's answers count as they are made, and a connection that had held them for 1 s without reading was a hoarder, although there was nothing to read yet. The oldest was closed first, which was the one nearest to its end.

**Fix.** Time counts from when a reply can be read. A batch that finds no room gets -32005 for the calls that do not fit, and closes no other batch that is being answered.
A single call still takes room from a client with over twice as much, so that slow batches cannot keep everybody out.

**What that broke.** A model that read the change found that a batch of two small calls had lost the single call's right, and ethers batches by default. Beside heavy clients, up to 59 of its 92 reads got -32005, and its filters ended.
The node also peaked at 3.0 GiB, since every batch now lived to be copied into one buffer, which no budget counted.

**The second fix.** Only the batches of a client that already holds a sixteenth of its share lose that right, and they leave a quarter of the budget to others, so that it is seldom needed. A reply is sent in pieces, and a large answer is not copied.

With that, the eight clients took the node to 1,123 MiB, and the light client's 108 calls all succeeded, in one run each.

**Tests.** `a_batch_that_is_slow_to_make_is_not_taken_for_an_unread_reply` and `large_unfinished_batches_leave_room_for_a_small_one_or_give_way_to_it` each failed before their fix. `a_reply_is_made_with_no_second_copy_of_its_answers` tests new code.

**Cost.** Large batches share 384 of the default 512 MiB. When together they ask for more, most get -32005 for some of their calls.
