# A payer could put a formula in a bank's CSV

- **Topic:** Banks

**Found by** a model that compared Kestrel with other systems' bug reports, and opened a statement in LibreOffice.

**How it showed.** A withdrawal's reference of `x;=6*7;y` was written bare. A spreadsheet that splits at semicolons computed 42.

**Cause.** The guard looked only at the start of a text, since that is where a cell starts in a file with commas.

**Fix.** `as_text`, which writes every text of both kinds of CSV, also guards each part after a semicolon. It looks past double quotes as well as spaces. In `x;"=6*7&";y` the writer doubles the quotes, and a reader that starts a cell at the semicolon could take the first pair for an empty string. That case was argued, and not tried in a spreadsheet. Tabs and line breaks were already replaced.

Quoting every cell was rejected, because a reader that splits only at semicolons does not see those quotes at the start of any cell.

**Cost.** A program that wants a text exactly must now drop one apostrophe after each semicolon too. The payout example's reconciliation does.

**Test.** `a_spreadsheet_that_splits_at_semicolons_finds_no_formula`.
