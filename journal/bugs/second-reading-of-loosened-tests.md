# Three tests had been loosened with no second reader

- **Topic:** The operator's tools and the manual

**Found by** a model that listed the open leads of release 0.2.0. Another model, which had written none of the changes, then judged each.

| Change | Verdict | Now |
| --- | --- | --- |
| The ledger's lower bound on time (`e2643a4`, `8ca7500`) | The old checks were wrong. Nothing showed that the new bound can fail. | A doctored record shows it. |
| Holds that lapse early (`c0106ec`) | The old check was wrong. | Unchanged |
| The Raft log's folder sync (`d62663c`) | The removal left a sync that no test covered. | A test covers it, and the planted bug is back. |

**The ledger's time.** The first check wanted each read's time to be that of the call. But the time is the last entry's, so it stands still while nothing commits, and no promise says otherwise.
The second bounded it by earlier reads, which write no entry. The third bounds it by every command that was answered before the read, which holds however slow the machine is.
In one record with faults on an overloaded machine, the three rejected 361, 85 and none of 1,756 reads.
Its only doctored record, a time of 1, was caught by the rule that time never goes back, so the bound could have been deleted unnoticed. A new one leaves a read a second behind a command.

**Holds.** The check excuses a lost block once an edit has waited for the hold time less one finality time. The manual allows that only after an outage, and the check does not look for one.
That costs nothing: an edit waits for the blocks in flight, so one that has waited so long, 6.6 s with a finality time of 1.4 s, proves the outage. The builder's simulation checks the exact rule for each cause.
It took the ordinary lead of 250 ms from the ledger's own constant, though, so any value would have passed. It now has the manual's figure.

**The folder's sync.** The injector keeps a new file's name with the file's first sync, as ext4, XFS and btrfs do, so no power cut missed the folder's sync. POSIX does not promise that, and the log still makes the sync.
`the_first_entry_of_each_file_waits_for_a_sync_of_the_folder` puts an unsynced file beside the log, whose name outlasts a power cut only if the folder was synced.

## Tests that changed after release 0.2.0

The same reader went through every change to an existing test. Three had lost something, and have it again:

- A restore from the archive no longer said that the ledger's last piece was damaged, and the assertion had gone with the message. The restore names the piece again.
- The ledger tests' builder let a cut pass that raised no epoch, in every test of version 3. Only a rise with no cut is excused now.
- An outsider's objection was sent to one replica, where it had gone to the group. It now goes to each.

**Cost.** None at run time.

## The last changes before release 0.3.0

A model that had written none of them read these.

| Change | Verdict |
| --- | --- |
| `reading` (`6ceba00`) | Stricter. Its sends can no longer go to the node that is then asked. |
| `slowness` (`6ceba00`) | Stricter. It also compares the term at the end. |
| `slowness` (`89eaea5`) | The workload went from five large commands to two, in the commit that fixed its bug. One run with five, and a sixth sent straight to the leader, passed, so that hid nothing. |
| `lapsing` (`6ceba00`) | Every assertion is as it was. Two pauses of 300 ms keep an order clear of the last write, since an order that cannot be shown to be the later may rightly lapse. Both tests need it not to. The tests of a write just after an order have no such pause. |

It also made two tests strict. The test of a link's trial passed as soon as one trial of a narrow link had failed, and now requires that of ten, excusing only one that the machine has held up.
The test of an rpc node with a stuck disk could take its outcomes from the other node, and now asks only the one that was stuck.

A later reader found that `39fc422f` had cut `no_mix_of_true_and_false_jobs_makes_waits_grow` from six numbers of provers to three, and said nothing of it. All six are back, and pass.
It also noted these, which were left: `b6f33025` no longer requires that a rival for an earlier nonce is rejected while the hold list waits, the seeded test of the archive accepts a refusal for old folders under any seed,
and the two tests of a leap after a reboot still differ in their machines' uptime, which only the test of their inputs corrects.
