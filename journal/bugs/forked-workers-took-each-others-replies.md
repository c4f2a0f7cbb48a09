# Forked workers took each other's replies

- **Topic:** Wallets

**Found by** two models, which tested the clients and the outside libraries on real processes.

**How it showed.** A Python program made one call, and then paid from four forked workers. Of 960 payments, 2 were made twice, 17 were falsely `paid`, and 16 falsely `not paid`. The false verdicts were saved.

**Cause.** The workers inherited the parent's socket. Every request had the ID 1, and nothing looked at a reply's ID.

**Fix.** Each attempt has a random ID, and a reply with another is no answer, in both packages and in the payout example. Python's sessions and locks belong to one process, since a lock that a thread held at the fork would never be released.
Its errors can also be pickled now. A pool hung on a result whose `cause` it could not rebuild.

**Tests.** "forked Python workers share no socket and no lock with their parent" in `tests/clients/paying.test.ts`, the cases of another request's reply in `connection.test.ts`, and `test_the_replies_to_another_request_are_no_answer` for the payout example.
