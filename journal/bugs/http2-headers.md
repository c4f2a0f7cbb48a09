# HTTP/2 refused headers that HTTP/1.1 took

- **Topic:** Admission and load

**Found by** a model that tested from outside.

**How it showed.** A request with 30 KB of headers was refused, although the manual allows 64 KiB.

**Cause.** The limit was set for HTTP/1.1 only.

**Fix.** It is set for both.

**Tests.** `http2_takes_as_many_bytes_of_headers_as_http1` in `crates/admission/tests/port`.

**Cost.** None was measured.
