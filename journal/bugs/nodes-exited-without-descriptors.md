# Nodes exited when they ran out of descriptors

- **Topic:** Wallets

**Found by** a model that tested disks and limits from outside.

**How it showed.** With its limit lowered below what it had open, a replica exited at the next file that it needed.

**Cause.** A store that cannot open a file has to stop, and that ended the process. The reserve of 64 descriptors is of no use if their numbers are over the limit.

**Fix.** Every failure now leaves through one function. If its cause is a lack of descriptors, or none can be had at that moment, the node starts over in place, as it does for an alarm.
That closes every descriptor, and the new program raises the limit as far as it may. Retrying each `open` was rejected, since many are inside the storage library.

**Cost.** It is a restart, at most once a second. A hard limit too low for the node to run keeps it starting over until somebody raises that.

**Test.** `no_node_exits_when_it_runs_out_of_descriptors`.
