# A leader whose output nobody read stopped archiving

- **Topic:** Operating
- **Summary:** A node never waits for its output to be read. It drops the oldest lines, since the newest say why it stopped.

**Found by** a model that tested the archive from outside.

**How it showed.** A ledger leader's standard error was a pipe that had filled. It went on leading, `kestrel status` exited with 0, and a restore then lacked all 60 of a bank's acknowledged edits. A node of any role hung in this way, and ignored SIGTERM.

**Cause.** The logger wrote on the thread that logged. Each task that logged froze there, while the group's own thread, which seldom logs, kept the lead. The task that handled SIGTERM logged before it exited.

| Option | Verdict |
| --- | --- |
| Make standard error non-blocking | The flag is shared with the parent and with every other process on that pipe, it does nothing for a file on a hung disk, and it cuts lines in half. |
| Exit when the output blocks | One stalled collector would stop every node at once. |
| An unbounded queue | It turns the stall into a lack of memory. |
| A bounded queue that drops the newest lines | The newest say why a node stopped. |
| **One writing thread, behind a queue of 1 MiB that drops the oldest** | Chosen. |

A panic and a node's last error go through the same queue, and an exit waits for it for a second at most. Signals have a thread of their own.

**Result.** In the finder's case, the restore now brings back 60 of the 60 edits.

**Cost.** A node that is killed with SIGKILL loses the lines that were still queued.

**Tests.** `every_role_works_fails_and_stops_although_nobody_reads_its_output`, and those of `output`. [Other calls that can block](calls-that-can-block.md) were searched for too.
