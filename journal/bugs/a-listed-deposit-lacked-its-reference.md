# A listed deposit lacked its reference

- **Topic:** Banks

**Found by** a model that tried to break the fix for listings from outside.

**How it showed.** In each of five runs, 2 to 32 of 300 new deposits were listed without their reference, and a return looked like an ordinary deposit.

**Cause.** The page came from the live ledger, and its memos from tables that were taken before the search. The earlier fix had moved the page and the registry to the newer moment, and missed this third read.

**Fix.** Memos, which never change, are read from the live tables.

**Test.** `a_page_of_open_deposits_shows_one_moment` now checks each reference.

**What it costs.** A page takes the ledger's read lock once more for each deposit.
