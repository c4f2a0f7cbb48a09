# The archive records which history is the chain

- **Topic:** Operating
- **Summary:** The archive records each restore and forced recovery as an epoch, and a command stops only the epochs that it names.

## The problem

A restore or a forced recovery leaves two histories in the archive. Release 0.3.0 inferred which was the chain from which had outlived which, by notes that each leader left of how far it had seen the others get.
That rule had been patched for [a drill](bugs/a-drill-took-over-the-archive.md), [a trial recovery](bugs/a-trial-recovery-took-the-chains-place.md) and [old folders](bugs/old-folders-took-the-chains-place.md), and three bugs remained:

| Bug | How we knew |
| --- | --- |
| Old hosts that ran beside a restored chain and outlived it took its place. | The manual admitted it. They leave the very objects that a chain leaves beside a drill, so no rule over those objects can be right in both cases. |
| `recover --config` revived a generation from before a restore, with no warning. | A model read it from the code. |
| `bootstrap` gave one generation twice when its listing of the archive took over 10 s. | With 60,000 more names at 200 ms a page, deposits of 1 and of 500 coins both became update 100000000000002, with one ID. |

The first two have one cause: only the operator knows which history is meant, and nothing wrote that down. In the third, an archive that could not be read counted as empty.

## The decision

The first start, each restore and each forced recovery creates a record `epochs/N` if it is absent, and then a mark, `used` or `void`. [The manual](../docs/recovery.md#epochs-and-generations) has the rules.
An exhaustive model in Python came first, with three clusters, two events and one forced log. Its first draft, in which a leader stops at any later epoch and silence counts as death, broke in five ways in 333,817 states.
With five mends it broke in none of 123,564, and leaving out any one mend brought one violation back:

| Mend | Without it |
| --- | --- |
| Forcing one group leaves the other's epoch alone. | Forcing the log stops the ledger. |
| Only an epoch that names a history stops it. | A restore stops a live chain that had merely lost the archive. |
| A number is above the deployment's own record too, and is never freed. | One number is given to two events. |
| `used` and `void` compete for one key. | Undoing a restore drops acknowledged events. |
| A restore refuses to drop archived events that nobody gave up. | An old host's late upload is dropped in silence. |

## Options along the way

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Must every claim name what it replaces? | No. | See [its own entry](naming-what-an-epoch-replaces.md). |
| Which command claims a restore's epoch? | `bootstrap`, from a file that `restore` leaves in the data folder. | If `restore` claimed, its two commands on two hosts would have to agree, and a refused restore would leave a trace. |
| Who marks a forced recovery as used? | The group's first leader. | The first draft had the command do it for running replicas. A command that died just afterwards would have replaced a group that had not been forced. |
| Do uploads wait for the epoch? | No. Each object is named by its history, so it harms no other. | Fencing uploads would throw away the only copy of what old hosts told their clients. |
| How is the archive restored while old hosts still write? | `restore --replace` first claims an epoch that only stops them. | Without it the two commands restore different points, and `bootstrap` refuses the pair for ever. 0.3.0 had no way out of that. |
| What if a restore is given up unused, and the old folders are put back? | If its epoch is contested and its objects hold no transaction or edit, a restore leaves it out. | Creating `used` only at the first event would put the archive in the way of every group's first write. So this one check of contents stays, as `restore/unused.rs`. |
| Where does a record survive the loss of one object? | The mark holds the record again, and a leader puts back what it has seen. | |

## The seeded search

The model has no lost objects and no crashes inside a claim. So a seeded search runs the real code of `crates/retention/src/epochs`, and lets something else happen before each call to the store and before its reply.
Each seed takes 600 steps, with up to two commands at once. Two in a hundred messages are lost, creations and uploads land late, tasks are killed between calls, clocks run an hour ahead, old hosts are never stopped, and epochs' objects
are deleted, damaged or made unreadable. Its checks go by what the operator really typed. At the end the faults stop, and one restore that names the rest must stop every other group and leave the next restore no choice.

It found these in the first version, which had passed every test on real processes:

| Seeds | Finding | Fix |
| --- | --- | --- |
| 1 of 1,500 | A recovery's only record was unreadable, and an earlier clock had been ahead, so the next recovery took the same number. | Skip a day of numbers for each such epoch. |
| 9 of 8,000, with the next two rows | A forced log whose mark was lost was taken for one of 0.3.0, which is assumed to go on from the logs before it. A restore then dropped their events. | Use the claim even if it is void, and assume nothing once any epoch has been lost. |
| | When the chain had no snapshot yet, a restore fell back to its ancestor, including all that old hosts had added to that since. | Fall back only to an ancestor that ended where it was left. |
| | The check counted an event as archived when only a later history's snapshot held it. | The check was wrong, and now counts what each group uploaded itself. |

`tests/planted-bugs/epochs` breaks 13 rules in turn. The default 1,500 seeds catch all of them, the last at seed 543. With no bug planted, seeds 0 to 7,999 pass.

The search leaves out the pairing of a ledger with a log, manifests, and a ledger that finds itself on old disks. It repeats the two lines with which the commands pick the next generation and recovery number. It assumes that either the
operator's files are current, or the archive keeps some object of each epoch: if both forget a number, nothing can remember it.

## What a model found on real processes

| Finding | Fix |
| --- | --- |
| `restore --replace` stopped the live chain, and only then refused for a damaged segment. | It checks the segments of both groups first. |
| Hosts that were cut off when they were fenced uploaded once more, and the next restore asked for `--history`. The search had missed it, since it takes a refusal for safe. | The restore's epoch replaces whatever the fence named. |
| With both groups halted in different epochs, `recover` forced the ledger and then refused the log. | It checks both first, and prints one flag. |
| Hosts of 0.3.0 ignore an epoch that replaces them, and `status` passed. | A leader reports another history that has grown between two of its readings, which are 30 looks apart. On overloaded cores that had not happened after 49 s. |

Its other findings have [an entry of their own](copies-and-late-epochs.md).

## What was deleted, and what was not

The notes under `ledger/seen/`, `histories.rs`, the rules of who outlived whom, the day after which a drill counted as the chain, and the restore's search for undone histories are gone.
The review that proposed epochs expected to delete over 1,000 lines. That was a wrong guess: the commit removes 922 lines and adds 4,148, of which about 1,400 are tests. The rules are now stated once and searched, but they are not shorter.

Raft's `order.rs`, `arrival.rs`, `witness.rs` and `forced.rs` stay. The first two keep an old order from destroying writes that a group has taken since, and the others keep recovery numbers rising. An epoch can do neither job when
there is no archive or it is away, and a group must be able to go on then. Forcing offline under a new identity, as etcd does, would end the orders. But every other replica would then have to be wiped by hand, and with no archive the operator would have to pick each number. It was not built.

## Costs

Each leader lists `epochs/` once a second. A restore or a recovery that does not name every earlier epoch waits 3 s for objections.

A chain of an earlier release has no record of what its operator meant. Its ledger knows where it left each earlier history, so a drill of that time needs one `bootstrap --replace 0`. Its log knows nothing, so a log that such a release forced is still assumed to go on from the one before.
Chains that 0.1.0 and 0.2.0 made, and that 0.3.0 or 0.2.0 then restored and forced, were opened from their folders and from their archives with no flag, and passed `kestrel audit --from-genesis`.
