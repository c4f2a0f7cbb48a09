# One frozen ledger replica cost the commands 30 s a call

- **Topic:** The operator's tools and the manual

**Found by** two models that tested from outside, one the banks' commands and one the audit.

**How it showed.** With the first replica paused, a revocation took 60 s, and an audit of 18 blocks had not ended after 120 s.

**Cause.** Each call started at the first URL, and waited out its whole timeout there.

**Fix.** A call starts at the replica that last gave a result, and after 1 s of silence asks the next as well. Command IDs make that safe. `busy` from one replica is not reported while another attempt may still apply. No attempt starts while a reply is arriving, since on a slow link the copies would crowd each other out.

**Test.** `a_silent_replica_is_not_waited_out_and_the_next_call_starts_elsewhere` and `a_busy_replica_does_not_speak_for_an_attempt_that_is_still_under_way`.

**Cost.** A call that takes Harrowgate over 1 s goes to several replicas, each at most once. A replica that freezes in the middle of a reply still costs that one call 30 s.

## It also hid the refusal of a token

**Found by** a model that read this fix.

**How it showed.** With a rotated token and one replica paused, `kestrel bank balance` waited 30 s and said "no endpoint answered", though two had.

**Cause.** `unauthenticated` was held back while another attempt might still apply, even for a read, and the message then gave only the last error.

**Fix.** A read reports it at once. A write still waits, since the first attempt may have applied while the token was good, and then gives both the refusal and the doubt.

**Test.** `a_replica_that_does_not_answer_hides_no_refusal_of_the_token`.
