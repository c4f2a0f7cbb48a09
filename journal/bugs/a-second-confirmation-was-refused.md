# A second `confirm-epoch` refused the group that the first had missed

- **Topic:** The operator's tools and the manual

**Found by** a model that ran the older reproductions on a new build.

**How it showed.** The archive was away, and the ledger was restarting. `replica confirm-epoch` gave the log an hour. Every later run was refused by the ledger, since "the old hosts may still serve", although nothing had been restored (3 of 3).

**The cause.** `extension.json` had one time for the whole deployment, so the ledger took the log's extension for that of other hosts.

**The fix.** The file also says whose extensions are over sooner. An earlier release ignores that, and a file that it has written counts for both groups.

**The test.** `a_second_confirmation_extends_the_group_that_the_first_one_missed`.
