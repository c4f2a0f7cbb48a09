# Two real builds

- **Topic:** Testing
- **Summary:** CI upgrades to a second build that a script makes from this source, and compares the formats with a record of the last release. Every message travels as a struct.

**The problem.** [A version for the cluster](a-version-for-the-cluster.md) ended by saying that no two builds with different newest versions had ever run together. A check of that must run in CI, where a second build from nothing would take longer than all the tests.

## Where the second build comes from

| Option | Result |
| --- | --- |
| A cargo feature | It puts test code in five crates' source, and a feature of `protocol` rebuilds everything just as a copy does. |
| A patch | New variants and fields go last, which is exactly where every real change goes too, so it would conflict every few days. While it was being written, the ledger's `Command` gained four variants. |
| The last release, from Git | No release yet speaks version 4, and CI may have no history. `KESTREL` and `KESTREL_NEXT` take such a pair once there is one. |
| **A script that edits a copy, by the names of types and functions** | About a dozen small edits. It still broke twice in its first hour, as below. |

The copy has another release number, which keeps its build products apart, and shares the first build's dependencies through cargo's `build-dir`. Unoptimised, it took 270 s of CPU, or 85 s on a machine at a load of 60.
It is built inside its test, so the pool's other tests do not wait for it. The run itself took 166 s on four cores.

## What a pair from one checkout cannot catch

Both builds share any careless change, such as two fields that have swapped places, so they agree with each other and not with the last release.

| Option | Result |
| --- | --- |
| Trace every type with serde's reflection | Calls are declared in ten crates, many privately, so it needs a registry in the product. Keys, signatures and headers each need a sample. |
| Golden bytes for every message | About 90 calls, each with a value to make up, and a new variant goes unnoticed. |
| **Compare the declarations, as text, with a record of the last release** | It needs no build, and covers about 390 types. It cannot see inside a library's type, and takes a new name for a change. |

It works out which types are frozen by what the stored ones reach outside `Extensible`. That matters most for a type such as the log's `Append`, which looks like any call but is also a Raft command.

## Bare messages

About half of the calls had a unit struct, a tuple or a bare value as their request or reply, and none of those could gain a field. Rewriting each as a struct would have touched most files that make a call, and the next new call could have been bare again.
The codec now sends every message as a struct: a unit with no fields, and any other value as one field. A later release writes that struct out, and adds to it. It costs two or three bytes a message.
Tuples inside a message still cannot grow.

## A node that is too old

The first design stopped a replica at the activation's entry, and a follower at the first block of the new version. Writing the test showed two gaps, by reading:

- A follower on an empty disk starts from a peer's snapshot, past that block. It would have executed the pending block by its own rules until the next commit stopped it, and a verifier could have objected to an honest builder meanwhile.
- A prover follows nothing, and would never have stopped.

Followers now check the active version in each update from Harrowgate, before they use it. Every node also hears it in the ping that it sends to the log each second.
It exits rather than raise an alarm, because an alarm outlasts the restart that installs the new binary.

The first run of the whole upgrade, with two real builds, passed all 69 checks. The guess had been that something would break.

Two things then did, through other changes. One removed an import that the inserted code used, so that code now names everything in full. The other began to record past state, and relies on one function making every write outside a transaction.
The stand-in's rule wrote elsewhere, and both rpc nodes stopped at the first block of the new version. A real rule could have done the same, so [Changing a format](../docs/contributing.md#formats) now says where such a write goes.
