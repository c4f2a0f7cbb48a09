# The load generator misjudged statements, and could not read many

- **Topic:** The operator's tools and the manual

**Found by** models that ran `kestrel bench` through a forced recovery, and with 1,000 banks.

## A jump in the numbers

After a forced recovery, each statement goes on with a `restored` line whose number is far ahead. The checker demanded consecutive numbers, and reported a violation of P8.
Excusing any jump at such a line would hide lines that were lost just before it. The line names its predecessor, so the checker now requires that to be the last line that it read.
A recovery that undoes lines which the generator has read still fails the run, as it should. The test is `p8_numbers_jump_only_at_a_recovery_that_names_the_line_before`.

## A thousand banks

Each round asked for 1,000 lines of every bank's statement in one batch. With 1,000 banks and a backlog, the replies passed the 64 MiB that one batch may have, and the same request was then repeated until set-up gave up.

| Option | Verdict |
| --- | --- |
| Raise the limit | It protects the replica, and the reply still grows with the banks. |
| One request, with a fixed budget split evenly | Statements are uneven. With Zipf's law the largest has an eighth of all lines, and would get a thousandth of each reply. |
| Fixed groups of ten banks | A hundred requests a round, even when nothing has happened. |
| **A fixed budget, split between the banks that are still behind** | Chosen. An idle round of 1,000 banks takes four requests, and a backlog fills each reply. |

A round reads each statement only as far as it went when first asked for, so it ends under any load. The opening and closing balances were also read over one connection for each bank, and now take 64.
The test is `a_thousand_growing_statements_are_read_in_few_requests_of_bounded_size`.

That was not the whole of it. On four overloaded cores, set-up had still not finished after 13 minutes. Each answer let one more edit out, so among 1,000 banks each edit had a request and a connection of its own, and slow ones were sent again: 400,000 creations took 547,498 calls.
Set-up now lets edits out in waves, and waits for the statements for as long as lines keep coming. What the waves gain by themselves was not measured.

With both changes, a workload of 1,000 banks, 400,000 allocations and 5 s of load ran three times on each side, as `kestrel bench w.toml --verifiers 1`, with a development build on an idle 32-core AMD EPYC machine.
Before, each run failed after 80 to 81 s, on the limit of 64 MiB for a batch's replies. After, each passed in 34 to 35 s.
