# The payout program paid twice for a long number that was rounded

- **Topic:** Wallets

**Found by** a model that read [the last fix](payout-long-month-names.md). Gnumeric then saved `98765432109876543219` as `98765432109876543216`.

**How it showed.** The guard took the two for different payments of a series, so the saved file paid its payee again.

**Cause.** It assumed that a spreadsheet rounds to 15 decimal digits, which changes a number's form. Some round in binary, and write every digit. A test even asserted that
`12345678901234568` differs from `12345678901234567`, though a double makes the one of the other.

**Fix.** Two long numbers of one payee count as one if their first 15 digits agree to within one, or 9 for a fraction.

**Rejected.** Working out what a double and a long double would make of each ID keeps long series apart, but repeats the earlier mistake: every rounding that it does not know pays twice.

**Test.** More pairs in `test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment`. The wrong pair has moved to those that are refused.

**Cost.** A series of IDs for one payee that differ only past the 15th digit needs `id_` before each.
