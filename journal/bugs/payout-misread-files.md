# The payout program misread files

- **Topic:** Wallets

**Found by** models that tested wallets from outside. The rewritten IDs were read from the code.

**How it showed.** Of two `reference` columns, the second was taken. A file that was cut off inside an amount paid 12 coins for 1,250. The ID `00123`, saved by a spreadsheet as `123`, counted as a new payment.
Empty rows and padded cells were turned away.

**Cause.** Only the required columns were checked for repeats, a last row needed no line end, and IDs were compared only as text.

**Fix.** Padding, empty rows and empty unnamed columns are ignored. A repeated column and a missing last line end are errors. So is a new ID that is the same number or date as a known ID
with the same payee, in another spelling. Semicolons, title rows and grouped amounts get a message that names the cause, since a guess could pay a wrong amount.

**Rejected.** Refusing every ID that looks like a number would turn away files that work today.

**Tests.** `tests/payout/test_files.py`.

**Cost.** A file with no last line end must be given one. `add` reads all known payments. Two IDs such as `7.1` and `7.10` for one payee must come in one file.
