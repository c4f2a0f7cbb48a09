# A repeated command reported a refusal, and paid later

- **Topic:** Banks

**Found by** a model that tried to break the fix for refused transfers from outside.

**How it showed.** A transfer was left in doubt, and the user repeated it with `--command-id`, as told. The repeat said `unknown_bank`. The bank was admitted, the user paid again, and the first copy then applied too.

**Cause.** The earlier fix kept its doubt only within one process. A command with a given ID cannot know what other copies are out.

**Fix.** With a given ID, a refusal that Harrowgate has not recorded also says that an earlier attempt can still apply, and that only the same ID is safe.

**Test.** `a_repeat_that_is_refused_without_a_record_leaves_the_first_attempt_in_doubt`.

**What it costs.** A first attempt with a given ID gets the same note.
