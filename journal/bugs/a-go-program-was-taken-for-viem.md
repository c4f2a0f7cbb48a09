# A Go program that named itself was taken for viem

- **Topic:** Wallets

**Found by** a model that audited the limits, by reading.

**How it showed.** A program on go-ethereum that set its own `User-Agent` could get `still_open` or `has_rival`, which are meant for viem.

**Cause.** The two write a call in the same way, and any agent but Go's own was taken for a JavaScript runtime's.

**Fix.** Over HTTP, Go asks for JSON and offers only gzip, and `fetch` offers more even if it is given the other headers. On a WebSocket, Go ends each message with a line break, which viem never does.

**Test.** `a_go_program_that_names_itself_is_not_taken_for_viem`, which was expected to fail.
