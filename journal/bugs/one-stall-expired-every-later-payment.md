# One stall expired every later payment

- **Topic:** Admission and load

**Found by** two models that tested deadlines and the chain's limits on real processes.

On a chain with a time to settle, one pause of 15 s was enough. From then on every payment was accepted, and then refused as `expired`, for as long as anybody watched. `kestrel status` often passed, since blocks went on committing.

| The chain | The stall | Paid afterwards |
| --- | --- | --- |
| 4,000 a second, with a builder as busy as at 100,000 | The builder, for 15 s | 0 of 4,005 a second |
| 3,000 a second, which took 70% of its verifier | The provers, for 20 s | 0 of 3,000 a second |
| Two a second, with nodes 600 ms apart | The builders, for 15 s | 0 of 119 |

**There were two causes.** An expiry leaves a tombstone, and so costs about twice a payment. A node that was over half busy therefore fell further behind while it refused its backlog.
And the builder gave an expired backlog a block of its own. If opening and closing that block took longer than an interval, another cut had expired by then, and the builder never named the present one.

No test saw it, since the fault tests ran with nearly idle nodes, and executing took no time in the simulation.

**The fix** is [to take no send behind an expired backlog](../expired-backlogs.md), and to delete that backlog's own block. `kestrel status` fails while there is one, and says so.

**Cost.** After a stall that is longer than the limit, new sends get `overloaded` until a block has refused the backlog. Payments resume after two or three proofs, and not one or two.

**Tests.** The simulation's `scenarios::catching_up`, in which executing takes time, and `no_new_send_is_taken_until_a_block_has_refused_what_has_expired`.
