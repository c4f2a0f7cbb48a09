# A page of allocations showed part of a block

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it showed.** With no fault, one page had 135 allocations from after a block and 65 from before it.

**Cause.** A listing held the machine once for each shard or allocation, so a commit could apply in between.

**Fix.** The search only chooses candidates, and the page is read at one moment. A listing of open allocations adds all that have changed since the search began, from the record that builders' feeds use. A listing from the statement keeps the open allocations that do not match yet, and adds those that were created meanwhile. Searching again whenever something had changed would never end under load.
`getUpdates` likewise reads its numbering and its updates together.

**Tests.** `listing::no_page_shows_a_change_to_only_some_of_the_allocations_that_it_made_at_once`, and `listing::what_changed_during_a_search_is_read_with_what_it_found`. The first holds cash on 64 allocations in one entry, a hundred times, while eight clients list them.

**Cost.** The machine is held once more for each page. A page for a final state ends after 4,096 allocations that are still open, so such a listing can take more pages.
