# Splitting the rpc node by job

- **Topic:** Wallets and the public ports
- **Summary:** The node is split by job, and the half that faces wallets asks the chain only through one batched backend.

**Problem.** A model that reviewed the design found that small files hid one large type. `Shared` had 21 fields, and 41 of the crate's 85 files named it, so nothing showed which code depended on what.
`Locator` did log barriers, pending reads and statuses. Every planned change met in those two.

One of those changes is a front node, which holds connections, checks signatures and appends, and follows nothing. A prototype had shown why: at 1,500 payments a second, following the chain cost an rpc node 94 µs of CPU for each, and its clients 349.
It had also shown that a front must ask in batches. A lone call between nodes cost each end 35 to 71 µs, and a call for 64 accounts cost 0.8 to 2.6 µs for each.

## First, by job

| Was | Is | Holds |
| --- | --- | --- |
| `Shared` | `Blocks` | The view of recent blocks, and the history |
| | `TxIndex` | Open transactions, and finding any by its hash |
| | `SyncState` | How the node stands against the others. Five predicates and a sentinel became two enums. |
| | `Load` | Whether to turn sends away |
| `Locator` | `LogBarrier`, `PendingReads`, `Statuses` | One job each |

That made each dependency visible, but drew no line at which a network could go. The send path still held several of these parts, and the type behind the reads owned the send path.

## Then, in two halves

`front.rs` and the send path now hold only a `Backend`.

| For its reads | Verdict |
| --- | --- |
| Give the front blocks and accounts, and let it render them | An estimate reads state a slot at a time, so each slot would be a round trip. The checks that make an answer safe would run apart from the data that they check. |
| A typed question and answer for each method | About 50 pairs of types, each to be kept compatible between releases. The front would parse and render again what it never looks at. |
| **A method's name and a batch of JSON parameters, for a batch of JSON answers** | Chosen. A new method needs no change in a front, and a reply that many clients want can be encoded once. |

Sends are typed, since the front acts on their verdicts: the `Judge` takes a batch of cases. Only the last option was built, and its cost, two small allocations and a lookup for each read, was not measured.

`Backend` is a struct and not a trait, since it has one implementation so far. A remote one will also have to carry what passes today within the task: the caller, for fair shares, and the mark of a stale reply.
`Judge::screen` is called without waiting, and an allowance is held by a guard in memory. Subscriptions and filters must know what reached their client, so `Feeds` attaches them to the server directly.
