# The commands took a proxy's error for success

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the banks' commands from outside.

**How it showed.** Behind a gateway that answered `503 {"message":"Service Unavailable"}`, `bank revoke` and `operator freeze` exited with 0 and had changed nothing.

**Cause.** The client ignored the HTTP status, and read any JSON object with no `error` as the result `null`.

**Fix.** An answer must be JSON-RPC 2.0, with the call's ID and either a result or an error. Anything else, an HTTP 5xx or an internal error leaves the call in doubt, and the next replica is asked.

**Test.** `a_reply_that_is_not_the_nodes_own_is_neither_a_result_nor_a_refusal`.

**Cost.** None.
