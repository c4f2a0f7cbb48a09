# Refusals hid a denied draw on an allocation that anybody may draw on

- **Topic:** Wallets

**Found by** the model that made [the first fix](strangers-hid-a-denied-draw.md), which only changed the order of the updates.

**How it showed.** With refusals on 600 such allocations in one block, each bank heard of 16, and got a count of the rest.

**The cause.** One limit covered every sender, and on these allocations no order can tell a real draw from a decoy.

**The fix.** Under protocol version 5, a block names every pair of an allocation and a reason for wallets that may draw. Only other senders' pairs are limited. Refusals of one pair still share an update, so a block has at most two updates for each denied transaction, as it has for each leg that settles.

**The test.** `no_refusals_hide_a_denied_draw_on_an_allocation_that_anybody_may_draw_on`.

**The cost.** Whoever knows many of a bank's allocations with `drawer: "any"`, open or closed, can add updates for each to every block for free, and that commit takes longer. This was not measured under load.
