# A pause of the node made filters skip

- **Topic:** Wallets

**Found by** a model that tested stock clients from outside.

**How it showed.** An rpc node was paused for 12 s. Of 400 viem watchers, 8 then lacked about 55 events each, with no error. Over WebSocket at a front, 25 of 100 did.

**Cause.** viem gives a poll up after 10 s. The node woke, read that poll, and moved the filter. Over HTTP it looked for a hang-up only while a call was waiting, so a quick poll never saw it. On a WebSocket there is nothing to see, since the client just drops the late reply.

**Fix.** The listener looks for a hang-up before each step of a request. That cannot help a WebSocket, so a node that has stood still for 5 s also answers `[]` to the polls that were under way or arrive within 3 s, and moves no filter.

**Tests.** `a_request_whose_client_has_already_hung_up_is_not_finished` and `a_poll_that_waits_through_a_pause_takes_no_changes`.

**Cost.** Filters resume 3 s later after such a pause. A client that closes its half of the connection after its request never gets a reply, where it used to get one if the call had no wait. A reply that is lost on its way still takes its changes.

**What is left.** A model that tried the change paused a node for 1.5 s while Harrowgate was away. Of clients that had hung up meanwhile, 50 to 70% skipped on a WebSocket, and 11 to 24% after resetting an HTTP/2 stream. There a poll runs beside the task that would see the hang-up.
We guessed that a closed socket's calls go on running, but a test showed that they do not. Nor did a thousand polls with a close frame behind each show the race in one process, so it has no test of its own.
