# A listing aborted a ledger while a bank was admitted

- **Topic:** Banks

**Found by** a model that read the design, and another that then showed it on real processes.

**How it showed.** A replica died with "index out of bounds" when a bank was admitted, and was made an offer, during another bank's listing.

**Cause.** A long read got the registry as it was when the read began. That has every bank that the tables name, but a listing ends by reading the live machine.

**Fix.** Listings take the registry after their page. Every other read already took it after its data. That leaves a read that spans a forced recovery, after which the registry may be shorter, or may give a number to another bank. So `Registry::name` no longer indexes, and a read or a notification that began in another history is discarded. That second part was argued, and has no test.

**A failed attempt.** The first test passed without the fix: with 20,000 open allocations of another bank, a search took too little time for 300 admissions to hit one. It fails within the first few once the listing bank is the recipient of those allocations, and must pass over each in its statement.

**Cost.** Each read takes the machine's lock twice more.

**Test.** `a_page_can_name_a_bank_that_was_admitted_during_its_search`.
