# The audit of a second drill reported a fork

- **Topic:** The operator's tools and the manual

**Found by** a model that tested restores from outside.

**How it showed.** Two drills ran from one folder, and each was audited. The second audit said that a final block had changed.

**Cause.** An audit knows a restore by its generation, and all drills have the same one.

**Fix.** A drill's audit leaves no point, and takes a point that does not fit for another cluster's. So it also no longer replaces the real chain's point in a shared folder.

**Test.** `the_audit_of_a_second_drill_finds_no_fork_although_both_have_one_generation`.

**Cost.** A second audit of the same drill repeats the first one's work.
