# An encoding that can grow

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

Transactions hardly pay, because they travel as the log's stored batches, in one string of bytes. The effect on a whole cluster has not been measured.
If a profile shows it, there are two cheap cures, each of which changes the wire and so is easiest before version 4 is released. One is to send lists of holds and legs as postcard bytes, since those types are frozen anyway.
The other is fcode with a limit on depth.

## A trap in Raft commands

The first wrapper for new commands held only the value. But the ledger copies each command into its history, whose bytes all replicas must agree on. A release with one more field would have written
other bytes for the same entry, even with that field at its default. So `Extensible` keeps the bytes that its author wrote, and writes those again.
