# One officer replaced a confirmer's key

- **Topic:** Banks

**Found by** a model that tested the officers' rules from outside.

**How it showed.** With the deployment's folder alone, `participant use-key` gave a participant a key that only the operator had.

**The cause.** `init` leaves each key that it makes in a verifier's `keys.json`, and any key could sign its successor.

**The fix.** Under protocol version 5, a key of genesis is treated like a bank's first token: once there are two officers, only both can replace it. Until it is replaced, the operator can still sign confirmations and mandates with a key that `init` made, since no rule can tell two holders of one key apart. A key that `init` makes for a later participant can still replace itself, so the approver should accept only a participant's own.

**The tests.** `a_confirmers_first_key_cannot_replace_itself_once_there_are_two_officers`.

**The cost.** Genesis does not say who made a key, so a participant that made its own also needs the officers for its first change, which ends its mandate.
