# `replica replace` trusted old evidence

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A newcomer that was down and empty got a vote. | The leader went by the last answer that it had ever heard. | The newcomer must acknowledge the entry that this step has just committed. |
| An interrupted replacement and then another left four voters of three. | The new voters were built from both halves of a joint membership, which nobody had finished. | The leader finishes a joint membership by itself, and a step waits for that. Each change names the membership that it was worked out from. |
| Two commands at once never ended. | Each removed the other's newcomer as abandoned. | A newcomer is abandoned only once its command has been silent for 10 s. The second command waits, and says for whom. |
| A mistyped old name was reported as replaced. | Any name that was no member counted as done. | It must be a node of the group's role in the topology. |

**Tests.** `replacing::a_newcomer_that_caught_up_once_and_then_died_gets_no_vote`, which also mistypes a name,
`a_change_that_is_interrupted_half_way_is_finished_and_the_group_keeps_its_size` and `two_replacements_at_once_take_turns`.

**Cost.** Naming another newcomer after an interruption waits up to 10 s. Repeating a finished replacement after `init` has removed the old node is now an error.
