# A change that was never sent "may or may not have applied"

- **Topic:** The operator's tools and the manual

**Found by** a model that used the commands with files saved on Windows.

**How it showed.** With `HARROWGATE_TOKEN=$(cat FILE)` and a carriage return in the file, `kestrel bank allocate` failed with "builder error", and sent the bank to find out whether its cash had moved.

**Cause.** There were two. Only `--token-file` was trimmed and checked. And the client knew whether any attempt had left the machine, but dropped that fact when it built its error.
So a refused connection, an unknown host name and an untrusted certificate all got the same false doubt.

**Fix.** One function checks a token from the file, the variable or `cluster.json`. The error carries whether anything was sent. It says "this attempt changed nothing", since an earlier run with the same `--command-id` may have applied.

**The other places that report a doubt.**

| Place | Verdict |
| --- | --- |
| The load generator | It knew a failed connection, but not a request that could not be built. Fixed. |
| Calls between nodes, and the operator's commands that use them | `CallError::Unavailable` and `InDoubt` already make this distinction. |
| Harrowgate's `unavailable` | Left. The request has reached a replica, which may have passed it to a leader that then lost its lead. |
| A proxy's error, or plain HTTP sent to a TLS port | Left. Bytes went out, and the client cannot know who read them. |

**Test.** `a_change_that_was_never_sent_is_not_in_doubt`.
