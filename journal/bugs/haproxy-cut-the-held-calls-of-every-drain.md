# HAProxy cut the held calls of every drain

- **Topic:** Admission and load

**Found by** two models, which tested the clients and the outside libraries on real processes.

**How it showed.** Behind `ops/haproxy.cfg`, with proofs of 15 s and the default notice, one SIGTERM made 39 to 46 of 120 stock wallets throw, in four runs. All of those payments were made.

**Cause.** After its notice, a node refused new connections while it finished its calls. HAProxy's check is a new connection, so the node went from "stopping" to "down", and `on-marked-down shutdown-sessions` ended its calls.
The proxy's test had proofs of 1 s and a notice of 3 s, so no call was ever held that long.

**Fix.** A node that has been asked for `/ready?unready=404` keeps its socket open until its last call has ended. New connections go to a second, small server, which answers `/ready`, gives anything else HTTP 503, and does not hold the drain up.
A configuration that is already deployed needs no change.

| Rejected | Why |
| --- | --- |
| Drop `shutdown-sessions` | Calls at a frozen node would wait for 60 s. |
| Check the ops port | The balancer would need to reach that port, and would no longer notice a public port that has stopped. |
| Keep every node's port open | A balancer with no checks, such as a plain nginx, repeats a POST elsewhere only if the connection is refused. |
| Serve calls on the late connections | A held call that began there would be answered before its receipt, where a wallet with two URLs now moves on. |

**Tests.** `draining::a_closing_port_answers_a_balancers_checks_until_its_last_call_has_ended`, and "a node that holds calls for longer than its notice answers them all" in `tests/proxy`, which got HTTP 502 without the fix.
