# An encoding that can grow

- **Topic:** Replication
- **Summary:** Calls and new Raft commands use postbag's slim format.

**The problem.** About 80 calls between nodes used postcard, which writes fields by position with nothing around them. A new field moved everything after it, so every release took a full stop.

## The options

The benchmark is in the commit "Compare encodings on the busiest messages", and runs with `cargo bench -p kestrel-protocol --bench encodings`. Each cell gives microseconds to encode and to decode, as the best of 300 rounds.
It ran once, on a 32-core Intel Xeon with a load average near 170, so trust the ratios more than the times.

| Encoding | A ledger heartbeat | An update with 100 holds | An extension of 100 legs | Its bytes | The log's feed, 1,000 transactions |
| --- | --- | --- | --- | --- | --- |
| Postcard, which cannot grow | 0.4, 0.2 | 1.1, 3.1 | 12, 20 | 16,545 | 6, 5 |
| **Postbag, slim** | 2.0, 2.1 | 29, 32 | 131, 211 | 17,351 | 12, 6 |
| Postbag, with names | 4.2, 5.6 | 31, 79 | 239, 477 | 28,000 | 13, 7 |
| fcode | 0.4, 0.4 | 1.9, 7.8 | 13, 36 | 17,849 | 12, 6 |
| MessagePack, with names | 1.2, 0.9 | 7.4, 17 | 44, 79 | 28,397 | 7, 6 |
| prost, with conversions | Not tried | Not tried | 42, 86 | 16,900 | Not tried |

| Encoding | What it takes in code |
| --- | --- |
| Postbag, slim | The same serde types, and one library call each way. It skips unknown fields by their length, and limits nesting. |
| fcode | The same types. But it skips an unknown field by recursion with no limit, so by our reading a hostile builder or relay could overflow a node's stack with one message. |
| MessagePack | The same types. But an extension is 72% larger, which tells on a narrow link, and every field's name in Rust becomes part of the format. |
| prost | A second type for every message, Raft's included, and conversions both ways. That took about 70 lines for one call, with most variants and all errors left out. |

## The choice, and a wrong guess

Postbag's slim format is nearly as small as postcard, needs no second set of types, and bounds its recursion. It was built in before it was measured.
The guess was that it would add about 0.1 µs to a hold and 0.5 µs to a leg. It adds 0.3 µs to decode a hold, and 3 µs to encode and decode a leg, and is slower than prost and MessagePack.
Its source shows why: it allocates a buffer for every struct that it writes, and for every hash that it reads.

Transactions hardly pay, because they travel as the log's stored batches, in one string of bytes.

## The cure: frozen lists travel as postcard

There were two cheap cures. fcode with a limit on depth would have meant a fork of it, or a pass of our own over every message. The other was to send lists of legs and holds as one string of postcard,
since those types are hashed and so frozen anyway. That is `encoding::packed`, on four fields. The messages around them can still gain fields.

These are microseconds to encode and to decode, from the same benchmark in one run on a busy machine. "Before" is the same list in plain postbag.

| | Postcard | Before | Packed |
| --- | --- | --- | --- |
| An extension of 100 legs | 7.2, 18.7 | 96, 93 | 8.0, 18.8 |
| An update with 100 holds | 1.0, 1.4 | 8.3, 11.3, and the heartbeat's 1.2, 1.3 | 2.0, 3.5 |

Serde does not tell a field which format is writing it, so `packed` also changes a struct's postcard. We first took `Submission` for a call only, but the ledger stores it in a command and in two rows.
So it and `ExtendHolds` each have a stored form, which keeps the old bytes. A flag in a thread-local would have saved those, but would have made the bytes on disk depend on hidden state.

Before the cure, postbag's own functions were 1.9% of the ledgers' samples at the reference load and 2.8% of the logs', without their allocations. The logs' part is Raft's small messages, which are not packed.
Nor are the sources that builders follow, which may yet gain fields.

## A trap in Raft commands

The first wrapper for new commands held only the value. But the ledger copies each command into its history, whose bytes all replicas must agree on. A release with one more field would have written
other bytes for the same entry, even with that field at its default. So `Extensible` keeps the bytes that its author wrote, and writes those again.
