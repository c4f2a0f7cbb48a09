# An activation locked banks out without a word

- **Topic:** Banks

**Found by** a model that tested the fixes of the officers' rules from outside.

**How it showed.** `operator activate` exited with 0, and banks with their first tokens could then not even revoke.

**The cause.** Version 5 lets a first token only read, and only the manual said so.

**The fix.** The activation refuses, and counts those banks, unless it is given `--lock-out-banks`. A new token for the approver has the same effect. That is never refused, since the old one may have leaked, so its commands print a note.

**The tests.** `an_activation_locks_no_bank_out_unless_it_is_told_to`.

**The cost.** An upgrade can need the flag, or a rotation by each bank first.
