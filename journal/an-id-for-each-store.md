# An ID for each store

- **Topic:** Operating
- **Summary:** Only a place with an ID gives a lease. An ID is two objects, so no stray write can make one.

## The problem

A store's address can come to lead to an empty place at any moment, as when a volume is unmounted. Hosts that take that place for the archive renew their lease from it for ever, and no takeover can stop them.
A model that tried this on real processes got two chains in 3 of 3 runs, at the 71st, 14th and 23rd swap of the folder, and one withdrawal ID settled on both.

[The first fix](bugs/one-stray-write-seeded-an-empty-archive.md) listed the objects that show a store to be real. That ended the common case, but replicas write such objects too: a late epoch, an objection, a repair, or a first claim in a second store.
Any of those could land in the empty place, which then counted. It was the second fix to that guard, so we replaced it.

## The options

| Option | Why it was or was not taken |
| --- | --- |
| Never let a replica create the folder `epochs/` | A put then fails in an empty folder, with no race. But a bucket has no folders. |
| One object that only an operator's command writes | This was the plan. But an upgrade from 0.5.0 runs no such command before its first replica must serve, and neither does adding a second store. A replica that wrote the object for those cases could write it astray. |
| The same, with replicas adopting a store until version 7 is active | Every restore of an older backup would open the hole again. |
| Each replica remembers the ID on its disk | That was `archive-seen`, which an empty disk lacks. |
| **Two objects with one random name** | Taken. The first is written once, so it tells its place from every other. The second is written only after a listing has shown the first beside the evidence, and means nothing anywhere else. |

A replica needs evidence that it could not have left itself.

- **In a first store,** that is an epoch as earlier releases wrote it. Epochs now carry the field `needsId`, which those releases ignore.
- **In a second store that is in use,** it is a claim beside a list of voters without that field. At first such a store got its ID only through the first, and a tester showed that it then gave no lease while the first was away (2 of 2).
- **A new second store** is empty. So the first store names it, and names only one unless an operator says otherwise. Two replicas that find different places each write before they look, so at most one goes on.

## What else the work found

- **A claim could go astray too.** If a takeover's claim in one store landed in an empty place, the other store's copy hid that, and the wait began while the old hosts still renewed. A store now counts only if a later listing of it shows the claim.
- **`confirm-epoch` made a store of every replica's unmounted folder,** since each replica recorded the word wherever it looked. The command now first asks where any replica finds the stores. At first a replica that could not reach its store counted as finding none, and a tester got two chains from that in an outage (2 of 2). Only an empty listing counts now.
- **An upload to an empty place counted as archived,** so a change of key was answered as safe. We first checked the ID only before that answer. A tester then remounted the volume and repeated the command, which succeeded over a gap that held the change (2 of 2). So each of the ledger's uploads now ends with that check, and the leader forgets what it had stored if that fails.
- **A refusal in `confirm-epoch` is not enough** for [a restored chain at an empty store](bugs/a-confirmation-started-a-second-chain.md), so the takeover itself has that rule.

It deletes `is_blank`, `Book::has_settled`, `Book::has_any_claim` and the check that a grant has a claim beside it.

## The cost

- A store that loses either object of its ID gives no lease until `confirm-epoch`. No replica can put it back, since that would be a write which can go astray.
- A second store that takes the place of an earlier one always needs `confirm-epoch`.
- A renewal makes no more calls than before. A first lease makes up to 15 more, once.

## What is left

- Replicas of earlier releases write epochs astray, and this release takes those for a store's. A model that tested this change showed it: one unmount of 5 s under 0.5.0 left an epoch under the mount point, and the next unmount, after the upgrade, gave two chains (2 of 2). [That is fixed](bugs/an-earlier-releases-stray-epoch-became-a-store.md).
- Uploads still go to an empty place, while `kestrel status` fails. The leaders store the pieces again once the real store is back. To hold every put back would take a listing for each.
- A copy of a store has its ID. The manual says to delete `epochs/` from one that is retired.
- A chain's first second store is whichever place a replica finds first, even an unmounted folder.
- An operator who confirms an empty place for a chain that has served is believed.

## How it is checked

`an_empty_place_gives_no_lease_whenever_it_takes_that_of_a_store` swaps either store after each call in turn, in seven situations that include both upgrades.
In the seeded search a task used to keep the store that it began with. Each call now goes through its host's mount, which may hang or lead to that host's bare folder from any call on, and that folder keeps what has landed in it. The operator's confirmations go through those mounts too.

The search's first failure, at seed 610, was no bug. A replica had taken its bare folder for the chain's first second store, and a later takeover rightly refused to go on without it. The search's operator now names that place as gone.

`tests/planted-bugs/epochs` has eight new bugs. The search catches five of them within its 1,500 seeds. It misses the two in how replicas give IDs, which the test above catches, and a look from before a pause, which has a test of its own.
A store that it loses for good may also be emptied in place. Its chains never start in a store from before IDs.

On real processes, the script that first showed the bug swapped the folder 580 times, and nothing landed in its `epochs/`.
