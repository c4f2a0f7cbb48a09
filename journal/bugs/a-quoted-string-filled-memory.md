# An error that quoted a long string took fifty times its size

- **Topic:** Admission and load

**Found by** a model that sent the largest allowed request to each method of both public ports.

**How it showed.** Four requests of 16 MiB took an rpc node from 42 to 2,339 MiB, and another client's read waited 3.7 s. Each had one string of DEL characters where a boolean belongs. Two requests took a ledger replica to 1,284 MiB.

**Cause.** serde's `invalid type` quotes the whole string, and escapes each such character in six bytes. The message was escaped again as JSON, parsed back and copied, and only then cut to 200 characters.
The earlier test of every method used a string of letters, which is quoted at its own size.

**Fix.** Before a request is parsed, a string of over 64 KiB must hold only printable ASCII. That covers both ports, every method and the envelope, where patching each parser's error would not.

**Rejected.** The finder suggested 1 KiB. A bank whose reference is somewhat too long would then lose its whole batch to an error that names no field.
My first rule allowed only letters and digits, and an existing test with a long string of punctuation showed that it was wider than the cause.

**Test.** `a_long_string_of_anything_but_printable_ascii_is_refused_unparsed`.

**Cost.** A request of over 64 KiB is scanned once more, which was not timed. No method takes such a string.
