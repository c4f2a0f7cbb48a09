# The payout program paid twice for an ID with a currency's sign, or a swapped day and month

- **Topic:** Wallets

**Found by** a model that saved 1,722 IDs with LibreOffice in a dozen locales, and gave each pair to the guard.

**How it showed.** `01/02/2027` came back as `02/01/2027`, `RM001` as `1` or `RM1.00`, and `Thu7-Jan-2027` as `07/01/2027`. The saved file paid its payee again, and `reconcile` passed.

**Cause.** The guard still took most words for proof that an ID is never rewritten, and trusted the order of the numbers before a year. This was its fifth set of holes, after [the last](payout-ids-with-a-point.md).

**Fix.** Any one word may now be dropped, wherever it stands, so the rule needs no list of weekdays or currencies. An ID that is a word and a number is also compared by its value, rounded as money is.
The day and the month may change places. A first version missed `RM.001`, which was saved as `RM0.00`, and a second reader saw that it missed `Rp5000` written as `Rp5.000`.

**Test.** Nineteen more pairs in `test_an_id_that_a_spreadsheet_rewrote_is_not_a_new_payment`, which failed before. Two pairs that it used to allow are now refused. So are all 1,258 rewritten IDs in the files that the finder saved.

**Cost.** After `run7-1` a payee cannot have a bare number or date, after `a-01` not `a-1`, and after `01/02/2027` not `02/01/2027`, without `id_` before the later one.

**Left** (argued). A program that changes the word and keeps the number as it was, such as `IDR5` to `Rp5`, would pass, since `INV5` and `CN5` must. None was seen to. Only an underscore is safe in every spreadsheet.
