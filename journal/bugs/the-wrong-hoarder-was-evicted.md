# A test saw the wrong hoarder evicted

- **Topic:** Wallets

**Found by** a model that ran the tests on a loaded machine.

**How it showed.** `unread_replies_are_bounded_and_give_way_to_a_client_that_reads` failed 10 of 210 loaded runs: the second hoarder was closed, and not the first.

**Cause.** The test was wrong. A log of the port's writes showed, in each of six failures, that the first hoarder's full socket took 29,696 more bytes after 170 to 420 ms, which fits TCP's first probe of a closed window. By then the second had stalled, and the port closes the one that has stalled longest. A trial with plain sockets had not shown this.

**Fix.** The test lets each hoarder's socket settle before it goes on. Its assertions are unchanged.

**What it costs.** The test takes about 3 s longer.
