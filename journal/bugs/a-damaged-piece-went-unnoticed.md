# A damaged piece went unnoticed, and had no second copy

- **Topic:** The archive and history

**Found by** a model that tried the project's admitted limits on real processes.

**How it showed.** One early piece of the ledger's entries was cut short. `kestrel status` passed for 117 s. With the disks lost 15 s after the damage, block 100 was restored to block 3, although the chain had a second store.

**Cause.** The leader read eight pieces every 2 s, in turn, of up to 8,192, and ignored the sizes in its own listing. The log's leader did not list its pieces at all. The second store got only segments.

**Fix.** Both leaders share one order of reading. A piece that is new, or whose listed size or time has changed, comes first. The others are read at a rate that grows with their number, so that a pass takes about 40 rounds.
A snapshot whose size has changed is read at once. In a loop apart from the uploads, each leader copies its pieces and snapshot to the second store, and mends pieces in either store from the other.
A restore takes the second's copy of one that is damaged, and lists the second store if the first has a gap.

A read used to demand the size that the first store had listed. That would have refused the good copy of a piece that was cut short.

**Tests.** `a_piece_that_is_cut_short_or_removed_is_found_by_the_next_check`, `a_changed_piece_is_read_at_once_and_every_other_within_a_pass`, and `a_second_store_stands_in_for_pieces_and_snapshots_that_are_lost_with_the_disks`.

**Cost.** By arithmetic, a quiet ledger with 8,192 pieces reads about 100 a second where it read 4, and three times as many with a second store. That store now needs its old pieces removed too.
With one store, damage that coincides with the loss of every disk still costs what follows it, and the restore says so.
