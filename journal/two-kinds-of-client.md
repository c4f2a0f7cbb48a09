# Two kinds of client in the load generator

- **Topic:** Testing
- **Summary:** A workload chooses a load balancer with patient wallets, or impatient clients, and neither gives up a nonce that is in doubt.

## The problem

With the leaders' site lost at 100,000 sends a second on 20 machines, 65% of the sends were shed. Part of that was the generator's doing. It copied a send after 250 ms, which a healthy far node exceeds, and again every second.
It also judged a node by how soon it answered, and a node that sheds answers soonest: one surviving node got about 100,000 sends a second while three stood nearly idle.

A model that studied this changed one side at a time. Each figure is one run, with experimental changes to the nodes.

| Nodes | Generator | Worst 10 s | Shed while the site was lost |
| --- | --- | --- | --- |
| Unchanged | Impatient | +7.7 s | 65% |
| Unchanged | Patient | +7.8 s | 48% |
| Changed | Impatient | +3.9 s | 27% |
| Changed | Patient, and resending | +1.52 s | None |

Having the impatient generator leave a node that sheds took another run only from 41% to 36%.

## Which clients

| Option | Verdict |
| --- | --- |
| Make the one generator patient | Its gain would count as the product's, and impatient clients exist. |
| Keep the client that we had by then, which followed `/ready`, had a budget for copies, and still preferred the quickest node | It was like neither real kind, and no earlier figure was measured with it. |
| A key for each delay and rule | Nobody would run the combinations. |
| **`clients = "impatient"` or `"patient"`** | Chosen. The first is the client of the runs above. It is the default, since it is the heavier. |

The patient client does not share the health that other calls record for a node, since one slow status query would then take a node out of the rotation. It rests a node for only 100 ms after a failed request.
With the usual second, the first node to answer after an election would get all the load.

The jitter of its pause is drawn for the wallet, and not for the transaction. Otherwise a wallet's shed nonces would return out of order, and a shedding node turns early nonces away first.

## A nonce in doubt

A wallet gave up a shed send even if another copy had had no answer, and signed that nonce again. The second transaction then took the nodes' slowest path, and held up its batch for 1 to 4 s.

| Option | Verdict |
| --- | --- |
| Never use the nonce again | All of that wallet's later payments would be refused. |
| Ask for the status first | `null` does not rule out a copy that is still on its way, and each such query searches the archive. |
| Resend the bytes while any copy has no answer | Built first, and wrong. Once answers take over a second, some copy is always under way, so a wallet that should give up never does. With a site cut off at 12,000 a second on three overloaded cores, 217,000 of 240,000 sends were shed, only 46,000 were given up, and the p99 was 79 s. |
| **Send no more, wait for the copies that are under way, and resend only if one ends with no answer** | Chosen. Resending is what the manual tells a wallet in doubt to do. |

A send whose every copy was shed is now known not to be in doubt. So the checker requires that it has no outcome, and the generator no longer asks about each one after the run, which took minutes at about 500 queries a second for each node.
One cost is that no workload now signs a nonce twice while it is in doubt, so the fault tests seldom load that slow path. Another is that `notAccepted` no longer counts every send that was shed, so the report has `shed`.

## Listeners

Two generators once listened only at the site that was lost, and heard their outcomes late. Listeners are now dealt whole sites.
