# One request took over 2 GB

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

**How it showed.** Two calls of 15 MiB, with an unknown field of nested objects, took an rpc node from 42 to 4,003 MiB. A list of small objects took a ledger replica to 5,179 MiB. A call with 180,000 unsigned authorizations kept a worker for a minute.

**Cause.** The budget counted a request's text, and a parsed value can take a hundred times its text. Each authorization also counted all the earlier ones again.

**Fix.** An rpc node counts the values in a call's parameters before any method parses them, and allows 32,768. A replica stops at the second object or the 33rd field, and parses a commit off the sockets' threads.
Authorizations are counted in a map. The same two calls took the rpc node from 46 to 93 MiB.

**Rejected.** A limit on bytes would refuse calls with much call data. Parsing straight into the request's type does not help, since its flattened fields buffer unknown ones.

**Tests.** `parameters_with_too_many_values_are_refused_before_they_are_parsed` in `crates/rpc/tests/node`, `errors_name_the_field` in `crates/ledger/tests/ledger`, and `flooding::every_method` among the cluster tests.

**Cost.** Parameters of over 32 KiB are scanned once more. A call with more values gets -32005.
