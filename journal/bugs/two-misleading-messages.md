# `status` and `audit` named the wrong cause

- **Topic:** The operator's tools and the manual

**Found by** a model that followed the manual's procedures from outside.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| For some seconds after a good restore, `status` said that too many disks were empty, and advised a forced recovery. | `bootstrap` returns before the empty replicas have copied, and the manual did not say to wait. | The message and the manual say so. `status` still cannot tell a copy that is under way from one that will never start. | `empty_disks_are_not_called_lost_without_a_word_on_copies` |
| With the archive away and one ledger down, `audit` blamed only that ledger. | The client reported the last endpoint's error. | An endpoint that refuses the connection no longer hides what another said. | `a_replica_that_is_down_does_not_hide_what_another_said` |

**Cost.** None.

**Left as it is.** With a replaced replica stopped but still in the topology, and one of three voters down, no segment is dropped, since only two of the four listed replicas find it. `status` says so, nothing is lost, and it ends when either is mended.
