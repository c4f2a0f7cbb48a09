# Renewed keys were ignored, and two values misread, in silence

- **Topic:** The operator's tools and the manual
- **Overturned by:** [a-transfer-of-5-000-moved-five](a-transfer-of-5-000-moved-five.md), for the amounts of commands

**Found by** a model that tried 214 variants of five files, and 108 descriptions for `init`.

| What happened | Cause |
| --- | --- |
| A node kept its old S3 keys if the renewed file had a comment after `[default]`, a byte order mark, colons or an appended section, or was gone. Nothing named the file. Quotes and a trailing comment became part of a key. | Our own parser of 15 lines, whose every failure was taken for a file that was being rewritten |
| `init` read `"5.000"` as five coins, even with `decimals = 2`. | The check of decimal places looked at the value, and not at the text. |
| `"5s 20s"` became 25 s. | `humantime` adds up whatever it is given. It also reads `"5 20s"` as 520 s, which we found while fixing this. |

**The keys.** `rust-ini` now parses the file.

| Option for a file that gives no keys | Result |
| --- | --- |
| Fail every request | Not built. The old keys may be valid for hours, and a file that is rewritten in place is empty for a moment. A slip would take the archive away at once. |
| **Go on with the old keys, warn each minute, and add the cause to the bucket's errors** | Chosen. `kestrel status` shows those errors, so it names the file as soon as the old keys fail. |

The library needed two guards, both found by reading it and by our table of files. It takes a line with no `=` for the start of the next name, which would hide a heading or the token, so that is an error.
And it misreads an indented comment, so lines are trimmed first. An appended section replaces the earlier ones whole: merging them would send new keys with the old token.

**The values.** Both are errors that give the two readings. The amount is checked only for a new chain, so that an old description still opens. Commands such as `bank transfer` still take `5.000` as five coins,
since scripts pass such amounts, and a transfer that is too small can be followed by another, which genesis cannot.

**Tests.** `a_file_gives_the_same_keys_however_it_was_saved`, `a_file_that_gives_no_sure_keys_has_its_cause_named`, `keys_that_are_renewed_in_their_file_are_used_with_no_restart`, `two_durations_are_not_added_up` and `a_new_chain_takes_no_amount_whose_point_may_group_thousands`.
