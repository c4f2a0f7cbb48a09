# A restore revived a request that had been approved

- **Topic:** Banks

A model that tested restores took a backup while a pay-in of 5,000 was waiting, had it approved, and restored. The request was waiting again. The manual said to make each lost pay-in again, so the approver saw two with the right terms. One payment was booked as 10,000, and the audit was clean.

Harrowgate cannot know which requests ended in the part that was lost. Warning the approver would have left the mistake one command away. So a restore or a forced recovery now cancels every waiting request, and the operator asks again for those that are still owed.

The messages that say what to review named only tokens, freezes and confirmers. They now name cash, members and days too.
