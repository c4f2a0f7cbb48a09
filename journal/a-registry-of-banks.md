# A registry of banks

- **Topic:** Replication
- **Summary:** Banks are numbered in order of admission, and never removed.

**The problem.** A bank's ID was its rank among the names in genesis. That ID is in stored keys, in archived statements, in Raft entries and in builders' copies of the allocations, so a new name would have renumbered its neighbours.

These were compared by argument, and only the last was built.

| Option | Result |
| --- | --- |
| Store names | Every record grows by up to 62 bytes for each bank that it names, and the archive keeps the old form for ever. |
| Use a hash of the name | Two bytes collide among a few hundred banks, and more bytes change every stored type. |
| **Number later banks in order of admission, after those of genesis** | No stored byte changes. Each admission writes one row, once. |

So a bank can be retired but never removed, and a chain can admit 10,000 in its life.

## What a fixed list had hidden

Every replica used to know every bank, so the API turned names into IDs and back with no thought of lag. Three cases are new.

- A replica may not have applied an admission that a client has been told of. So it catches up before it says `unknown_bank`. Other writes use a copy of the registry that is up to 100 ms old, and do not wait for the machine.
- The leader's answer to a forwarded write can name a bank that the forwarding replica lacks. It catches up before it renders that answer.
- A forced recovery can undo an admission while a write that names its ID is on its way. That would have indexed past the accounts on every replica, so the machine refuses it.

A bank that is admitted after a restore numbers its updates from that generation's range. So one whose first admission was undone is never given a number twice.
