# The rpc crate became four, and a call's context an argument

- **Topic:** Wallets and the public ports
- **Summary:** The rpc node is four crates, and a call's caller and freshness are an argument.

## The problem

A model that reviewed the design of release 0.5.0 found two programs in the `rpc` crate's 20,500 lines: what faces wallets, and what follows the chain. It took 51 s of a release build's 163 s.

Ten task-locals carried a call's context: its caller, its stale mark, its batch's start, its turn, its patience, its effects, its last progress, and three things about where it reads. All but one had a silent default. So work that moved to another task was charged to nobody, and its reply went out with no mark. The lookups that a subscription to statuses spawned did run as nobody.

## The split

| Crate | Lines, just after the split | Has |
| --- | --- | --- |
| `rpc-types` | 1,922 | Errors, statuses, limits, `Case`, `Backend` and the wire |
| `front` | 3,248 | The public port, held calls, the appending half of a send, and the remote backend |
| `view` | 8,686 | Following, the history, and reads |
| `rpc` | 6,723 | The methods, the judge, and the server for fronts |

`front` and `view` do not know each other. The review had expected the search of the log to be the front's and the senders' debts the judge's, but the judge searches too, and the view settles the debts. The tests of a whole node stay in `rpc`, since they need all four. Build times were not measured again.

## The request

A method now gets a `Request`. Whatever takes from a budget, checks the head or reads beyond memory asks for one, so leaving it out does not compile. A node's own work passes the default, in plain sight.

| Question | Options | Choice |
| --- | --- | --- |
| How does it reach the methods' helpers? | One more parameter for each, or a field of the `Api` that they already have | The field. Each request has its own small `Api`, over what all share. That costs one allocation, and changed no method's signature. |
| Where does the type live? | In `admission`, or a second type in `rpc-types` that wraps it and adds the point to read from | One type, in `admission`. The ledger's port ignores the point. |
| Who owns a call's turn and effects? | The request, or whoever runs the call | The latter, and the request holds them weakly. A clone in a worker would otherwise keep a turn after its client had gone, and an effect that holds its request would never be dropped. |

A subscription gets a fresh request from its caller, since it outlasts its batch's deadline.

The effect on speed was not measured.

## What stays on a thread

Three thread-locals remain: how far a thread may reach, and for a thread of the archive, whether its read has been abandoned and whether it should give way. They describe the thread, and are set by the code that hands it the read. A thread without them may only read memory, so work that moves fails with an error, and cannot give a wrong answer.
Passing them would put a parameter on every read of a block. The last two do derive from the caller's turn, so whoever spreads one read of the archive over several threads must pass them on.
