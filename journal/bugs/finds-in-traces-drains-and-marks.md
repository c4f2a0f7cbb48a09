# Finds in traces, stops and damaged marks

- **Topic:** Restores and recoveries

Models that had written none of the code tested past state, traces, wallets' methods, draining and the archive's epochs on real processes. Each fix has a test.

| What they saw | Cause | Fix |
| --- | --- | --- |
| A restore dropped 50 s of a bank's acknowledged commands, and exited with 0. It took a damaged mark, and replaced hosts that ran again. | Leaders took the epoch for void and went on, while the restore took it for used, and so for having given their history up. Only one of the two readers of `replaces` knew of lost marks. | The list is emptied where such an epoch is taken for used, so no reader can differ. Those leaders fail `status`. |
| viem and ethers read a filled legacy transaction as another chain's. | It had a signed transaction's `v` beside a signature of zeros. The test had decoded it with the library that encoded it. | EIP-155's unsigned form, tested with both libraries. |
| `ok-to-stop` approved a third host of five, and both groups halted. | Its list of nodes was from before the groups grew. | It waits for a list that has every voter and participant. |
| A contract that was its own heir was traced as a self-destruct from address zero. | revm reports only a self-destruct that changes something. | The tracer notes the parties at the opcode. |
| `erc7562Tracer` passed the bound on a trace's size. | It lists what each hash asked to cover, even with no gas for it. From the library's code, a length of 2^63 would have ended the process. | That length is charged first. |
| With the recorder's disk stuck, an old state was "no longer kept", and came back later. | The message looked only at the oldest recorded block. | It says that the recorder is behind, and so do `status` and a metric. |
| A store that had lost its `version` file was never made again. | fjall took the folder for a new one, and its error did not count as damage. | Every store reports this as damage. |
| 256 synchronous sends blocked their WebSocket. | Only held receipts left room for other calls. | Both follow one rule. The cost is that the 129th send on a socket gets error 4 as soon as it is accepted. |
| One WebSocket with 300 sends a second held a drain for its whole 60 s. The node then exited with ten sends unanswered, of which six were paid. | The wait for a quiet moment began again at each frame. | A dismissed socket is read for 5 s more. The same run then closed after 5.0 s, and none of its unanswered sends was paid. |
