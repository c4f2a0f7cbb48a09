# The payout program paid twice for a reordered date

- **Topic:** Wallets

**Found by** a model that tested the payout program from outside. It ran no spreadsheet.

**How it showed.** After `Jan-15` and `2027-01-07`, a file with `15-Jan` and `07-01-2027` added two new payments.

**Cause.** To let `7-1` and `1-7` through, the guard exempted any two IDs with the same characters.

**Fix.** Two such IDs are exempt only if any year or month's name is in the same place. An ID of four or more parts, which is no date, is taken as text.

**Test.** More cases in `tests/payout/test_files.py`.

**Cost.** `Jan-15` and `15-Jan` cannot be two payments to one payee.
