# Strangers' refusals hid a denied draw

- **Topic:** Wallets

**Found by** a model that tried the project's known issues from outside.

**How it showed.** Sixteen free `wrong_drawer` refusals left the named drawer's `allocation_insufficient` in the update that only counts the rest.

**The cause.** A block named its first 16 pairs of an allocation and a reason, whoever had caused them.

**The fix.** Under protocol version 5 it names a named drawer's first, then those on allocations that anybody may draw, and strangers' last. Where anybody may draw, every sender is a rightful drawer, so more than 16 such pairs are still only counted. Naming every pair was considered, but refusals are free, so anybody could then flood a bank's updates.

**The tests.** `a_bank_hears_of_its_drawers_denied_draws_whatever_strangers_send`.

**The cost.** One more kind of note in the stored hold list.
