# A page of open deposits showed part of a block

- **Topic:** Banks

**Found by** a model that tested banks' listings from outside.

**How it showed.** A block claimed 20 deposits, and one page had some of them as open.

**Cause.** The search took the machine once for each of 256 shards. The same mistake had been fixed for allocations only.

**Fix.** As with allocations, the search now only chooses candidates. The page is read under one lock, with whatever the book has changed since the search began. If the book no longer remembers that far, the call gets `busy`.

**A failed attempt.** With 20,000 open allocations the test passed without the fix. It takes 100,000 for a search to span two writes.

**Cost.** One more hold of the machine, for a page's deposits.

**Test.** `a_page_of_open_deposits_shows_one_moment`.
