# A test of an old archive took "busy" for a failure

- **Topic:** The archive and history

**Found by** a model that ran the cluster tests on a machine with a load average above 400.

**How it showed.** `the_archive_of_release_0_3_brings_its_chain_back` failed once, in the harness's `pay`, with "busy: this node is behind the log". It passed alone.

**Cause,** from reading the code, since that run's logs were gone. `pay` asks for the pending nonce, which waits 2 s for the node to execute all that the log has accepted. It then sends, and admission closes while the node lags.
Both give this answer, which means that nothing was taken and that the client should try again. `pay` did not, so every test that pays also asserted that the node was never starved for a few seconds.

A first guess was that the node waited for its history, since the test has just appended a copy of an old transaction. But that search runs apart from execution.

**Fix.** That payment tries again after this one answer, within the harness's usual limit. A node that stays behind still fails the test.
The retry was first put in `pay` itself. A model that reviewed it objected that fault tests rely on a ready node taking a payment at once.
