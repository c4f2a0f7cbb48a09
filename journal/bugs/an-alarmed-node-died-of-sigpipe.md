# A node that raised an alarm died of SIGPIPE

- **Topic:** Wallets

**Found by** a model that tested, from outside, bugs that had only been argued from the code.

**How it showed.** In 4 of 15 alarms the node was killed by SIGPIPE, so nothing served its alarm.

**Cause.** A node ends its role by running its program again in place. Rust's `exec` first restores the default action of SIGPIPE, while other threads still write to sockets.

**Fix.** It calls `execv` itself, which leaves the signal ignored.

**Test.** `writes_to_a_closed_socket_do_not_kill_a_process_that_starts_over`.

**Cost.** None.
