# The payout program paid twice for an ID with a point or a weekday

- **Topic:** Wallets

**Found by** a model that saved 41,000 IDs with LibreOffice and Gnumeric, and gave each pair to the guard.

**How it showed.** LibreOffice in German saved `2027.001` as `2027001`, and in English dropped `.0` from a number of 16 digits, which pandas adds. It also saved `2027-01-07-Thu` as `2027-01-07`. The saved file paid its payee again, and `reconcile` passed.

**Cause.** The guard took numbers with and without a point for one form, and so for a series if their values differed. It took any word but a month for proof that an ID is never rewritten. This was its fourth hole, after [the last](payout-rounded-long-ids.md).

**Fix.** A point makes another form. One word beside a date may be a weekday. A year outside 1900 to 2099 may lose its century.

**Rejected (argued).** Refusing a new ID whose payee and amount equal those of a payment that the file lacks needs no knowledge of spreadsheets, but refuses every month's salary. Requiring an underscore in each ID would end the kind, and break every existing file. The manual recommends it.

**Test.** Nine more pairs in `test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment`. The finder's four cases are now refused, with the real programs.

**Cost.** One payee cannot have both `7` and `7.5` as IDs, nor a bare number after `INV-2027-01`, without `id_` before the later one.
