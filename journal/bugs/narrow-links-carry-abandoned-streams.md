# A narrow link carries streams that nobody reads

- **Topic:** Links and followers

**Found by** the load generator, with `workloads/faults/builders-capped.toml`.

**How it showed.** Once the load was above what the builders' links carried, they committed about 1,900 transactions a second on links that could carry 6,000, and blocks came up to 55 s apart.

**Causes.** There were two, and the second was in the fault injector.

1. A follower that is behind tries other sources, and each at once sends a whole window of 8 MiB. A stream that was left took its connection out of use only if 128 KiB of it had been read. The others kept their connections, and their bytes took the link for seconds each.
2. `capped_link` gave each write a turn of its own. Beside one full connection, Harrowgate's feeds got 19 messages a second, whatever their size, and fell ever further behind. TCP would have joined them.

**Fix.** Any stream that is left before its end takes its connection out of use. The injector joins the writes that are waiting, up to 64 KiB, and carries as many bytes as before.

| Release build, four cores, 3 confirmers, one run each | Longest gap between blocks | Finalized by the load's end |
| --- | --- | --- |
| Before, with groups of five | Over 35 s, when the run was stopped | 522,000 |
| The first fix, with groups of three | 31 s | 693,000 |
| Both, with groups of three | 21 s | 865,000 |
| Both, with groups of five | 15 s | 876,000 |

The first two rows used the old injector, and the last two the new one. So only the step between the first two is the product's own.
The last run was short of CPU too, and failed [the generator's last check](overload-on-four-cores.md#what-is-left) for lack of time.

**Tests.** `a_stream_that_is_left_at_once_does_not_keep_a_narrow_link_full` and `small_writes_get_their_share_of_a_capped_link_that_another_connection_fills`.

**A wrong guess.** The change of source when a stream lags was blamed. That stream has been read far enough to close its connection, and the rule is unchanged.

**Cost.** The next stream to a source that was left needs a new handshake.
