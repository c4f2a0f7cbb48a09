# A hostile builder that tells no lie

- **Topic:** Builders and provers
- **Summary:** A standby also extends a list that grows too slowly, and its call may overlap the list.

**Question.** A builder may delay the chain but not halt it. One that writes only true entries is never barred, so what is the worst that it can do?

We expected the answer to be far ends. Those are bounded: Harrowgate refuses an end more than one finality time and 5 s ahead, a full block ends early whatever
was named, and each transaction waits for only one end.

**The halt was elsewhere.** A standby took over only when the list stood still for a stagger. A lead that added one true entry in each stagger kept the lead, and the list
then grew by a few entries a second, whatever arrived. In the simulation, with a floor of 6.5 s, 30 s of such conduct gave a wait of 29 s.

It needs two changes, and each closes a different case.

| Conduct | Why a standby did nothing | Now |
| --- | --- | --- |
| An entry every 200 ms | It was never due. | It is also due when the list is a second behind the log, and has not gained on it by an eighth of what arrived. |
| An entry at every round trip | Its calls never followed the list's last entry, so all were stale. | Harrowgate skips the predictions that the list already has, and takes the rest. |

Skipping keeps the rule that no entry rests on a false assumption: the skipped predictions must be the list's own entries, so the call equals a shorter one that follows the end.

| Not chosen | Why |
| --- | --- |
| Take over whenever the list is a second behind | After an outage an honest lead is far behind and catching up, and two builders would send everything twice. |
| Bar a slow builder | Harrowgate cannot see the log, and slowness is no evidence. |
| A tighter cap on ends | With one prover an honest builder needs nearly all of it. |
