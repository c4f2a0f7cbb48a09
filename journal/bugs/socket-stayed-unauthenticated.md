# A WebSocket called a good token bad, for good

- **Topic:** Banks

**Found by** two models, which tested the banks' API and the public ports from outside.

**How it showed.** A socket that was opened during a review, or at a replica that was cut off, got `unauthenticated` for every call afterwards. During a review, a request of over 32 KiB got HTTP 401.

**Cause.** The caller was fixed at the handshake. Each message was checked again, but on a copy that was thrown away.

**Fix.** The token is checked when each frame begins, as over HTTP, and that result sets the message's size limit and its caller. Only a bad token gets HTTP 401, and every other refusal gets 503.

**Tests.** `sockets::a_socket_whose_token_was_refused_at_first_works_once_the_token_does`, and `sockets::a_large_request_is_told_to_try_again_while_the_ledger_is_closed_for_review`.

**Cost.** The messages of a socket whose token is refused are checked one after another.
