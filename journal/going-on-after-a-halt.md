# Going on after a halt

- **Topic:** Replication
- **Summary:** One command lets a halted group go on with its running replicas.

[The bad-disk rule](bad-disk-rule.md) halts a group after a power cut from which one machine does not return. That is an ordinary disaster, and nearly always nothing is lost. The only way on was forced
recovery: stop every survivor, compare them by hand on their own hosts, edit the topology, force one, and have all others copy its tables.

| Option | Verdict |
| --- | --- |
| Go on by itself after a timeout | Argued: safety would then rest on a clock, and the lost-block case is exactly a slow return. |
| Script forced recovery | Argued: the operator's machine cannot stop other hosts' processes, and every replica would copy everything. |
| Tell each running replica to vouch | The first idea, and wrong. Three emptied replicas would be a majority that vouches, and could elect one of themselves past the replica with the data. |
| **Let the running processes stand for every voter** | Chosen. An election takes all their votes, so the newest log wins, and the roll call still applies. |

The waiver names processes, not members. So it ends if one restarts, and once all have rejoined they are a majority that vouches, and it allows nothing more. It needs no expiry and nothing on disk.

The command also moves the term far ahead. An absent replica may have won terms that nobody present knows of, and if one were used again, its different entries would have the same IDs and no alarm could tell them apart. The new term comes from
the time, and [its leap tells the ledger](recoveries-that-show.md) of the recovery.

Raft cannot elect without a majority, so the operator must start one, on empty folders if need be. Forced recovery stays for a group whose names cannot be brought back, and for taking the history of a replica that has raised an alarm.

Neither raises the generation. If data was lost, followers notice and stop, and banks [see a restore](recoveries-that-show.md).
