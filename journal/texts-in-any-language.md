# A payment's texts in any language

- **Topic:** Legs and the hold list
- **Summary:** The gateway checks for exact UTF-8, and keeps its old code as a base.

**The problem.** A model that tried 0.3.0 could not pay `Jürgen Müller`: the gateway reverted on anything but printable ASCII.

That check is not only for looks. Every node decodes a leg's texts from the gateway's event and hashes them again. If decoding replaced a bad byte, the legs would not fold to the gateway's hash, and the block could never commit.

| Option | Result |
| --- | --- |
| Take any bytes, and carry them as bytes | `Leg` is frozen, and JSON, CSV and XML would each need an escape. |
| A second contract for other languages | Every wallet would need to know which to call, and the running hash lives in the first. |
| **Check for exact UTF-8 in the gateway, from version 4 on** | An ASCII text passes the old test, a word at a time. Only others pay for a loop over their bytes. |

The first block of version 4 replaces the code and keeps the storage. The old contract is the new one's base, with the check moved into a virtual function. The compiler gave the same bytes for it, so no frozen copy of the source was needed.

The limit stays at 140 bytes, which is 46 characters of Japanese. The test compares the gateway with Rust's decoder at both edges of every range.
