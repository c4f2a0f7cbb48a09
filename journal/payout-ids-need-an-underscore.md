# New payout IDs need an underscore

- **Topic:** Wallets and the public ports
- **Summary:** A new payout ID needs an underscore, and nothing guesses what spreadsheets do.

**The problem.** The payout example pays each ID once. A spreadsheet that opens and saves the file rewrites any ID that it takes for a value, and the rewritten row then pays again.
`respelling.py` tried to recognise a rewritten ID, in 141 lines that knew months in 40 languages, currencies and rounding. It had five sets of holes in turn
([the last](bugs/payout-ids-with-a-currency.md)), and a sixth was known: `IDR5` and `Rp5` may be one payment, while `INV5` and `CN5` are two. With that pair, `add` on 0.3.0 stores both.

| Option | Verdict |
| --- | --- |
| Teach the guard more forms | Five rounds had not converged. What a spreadsheet writes depends on its language, version and cell format. |
| Refuse a new ID whose payee and amount equal a stored payment's | It refuses every month's salary. |
| Allow any ID that "looks like text", such as `run7-1` | That is the same guess again: `good-1` and `mai-27` have one shape, and the second is a date in French. |
| Require an underscore in every ID | [Rejected earlier](bugs/payout-ids-with-a-point.md), since no existing file could be added again. |
| **Require an underscore in every ID that is not yet stored** | Chosen. |

**Why it is enough.** The old guard asked whether two IDs could be the same, which needs a model of every spreadsheet. The new rule needs one fact: a formatted value has no underscore.
So a rewritten ID is either stored already, and adds nothing, or is refused. That holds even if some program takes `1_000` for a number, since it then writes `1000`, which is refused.
The earlier rejection overlooked that stored IDs can be exempt.

Text has one rewriting of its own: automatic correction can capitalise a cell as it is typed. So a new ID may not differ from another only in letter case. That is an exact comparison, and no guess.

**Where it is checked.** Only in `add FILE`. A program that calls `Store.add` has no spreadsheet in its path, so it keeps working unchanged.

**Cost.** Whatever writes the files must change its IDs once. The danger in that is a user who "mends" a whole column, old rows included, so the error says that a known payment must keep its ID.

**Tests.** `test_add_takes_known_ids_of_any_form_and_new_ones_only_with_an_underscore` failed before, on `Rp5`. Every pair that the old guard had to refuse is still refused.
