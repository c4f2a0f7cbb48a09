# The load generator misjudged statements, and could not read many

**Found by** models that ran `kestrel bench` through a forced recovery, and with 1,000 banks.

## A jump in the numbers

After a forced recovery, each statement goes on with a `restored` line whose number is far ahead. The checker demanded consecutive numbers, and reported a violation of P8.
Excusing any jump at such a line would hide lines that were lost just before it. The line names its predecessor, so the checker now requires that to be the last line that it read.
A recovery that undoes lines which the generator has read still fails the run, as it should. The test is `p8_numbers_jump_only_at_a_recovery_that_names_the_line_before`.

## A thousand banks

Each round asked for 1,000 lines of every bank's statement in one batch. With 1,000 banks and a backlog, the replies passed the client's share of Harrowgate's budget, and the same request was then repeated until set-up gave up.

| Option | Verdict |
| --- | --- |
| Raise `replies_mib` on the generator's cluster | It does nothing for `--cluster`, and the reply still grows with the banks. |
| One request, with a fixed budget split evenly | Statements are uneven. With Zipf's law the largest has an eighth of all lines, and would get a thousandth of each reply. |
| Fixed groups of ten banks | A hundred requests a round, even when nothing has happened. |
| **A fixed budget, split between the banks that are still behind** | Chosen. An idle round of 1,000 banks takes four requests, and a backlog fills each reply. |

A round reads each statement only as far as it went when first asked for, so it ends under any load. The opening and closing balances were also read over one connection for each bank, and now take 64.
The test is `a_thousand_growing_statements_are_read_in_few_requests_of_bounded_size`.
