# The payout program paid twice for a month's long name

- **Topic:** Wallets

**Found by** a model that read [the last fix](payout-reordered-dates.md). Another, which tested the program from outside, then showed it with IDs that Gnumeric had saved.

**How it showed.** After `January-15`, a file with `15-Jan` for the same payee added a new payment. So did `01.Okt` after `1-10`, a date's serial number, and a rounded fraction.

**Cause.** The guard worked out what each ID meant, and took two IDs as different unless it found the same meaning. So each spelling that it did not know paid twice.

**Fix.** The default is now the other way. If a known ID could be read as a number, date, time or truth value, and a new one for that payee could be such a value written out, the new one is an error.
The one exception is a series: both have the same form, and their numbers differ. In a new ID any lone word may be a month. In a known one, the word must start as a month does in one of 40 locales.

**Rejected.** Refusing every new ID that looks like a value is simpler, but turns away invoice numbers. Taking any word in a known ID for a month turns away `bonus-1` after `salary-1`.

**Test.** More pairs in `test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment`.

**Cost.** A payee who has had IDs in one such form, such as `1001`, cannot get one in another, such as `2027-01-07` or `pay-1`, unless `id_` is put before it. The same goes for `Feb-27` after `Jan-27`.
An ID that is typed with a month's name in yet another language is taken for text.
