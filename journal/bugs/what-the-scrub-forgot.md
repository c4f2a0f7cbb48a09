# The history's scrub forgot damage, and stopped at an unreadable object

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside. The unreadable object was found by a model that read the code.

**How it showed.** A restart ended the alert for a damaged block, which still gave -32002.

**Cause.** The damaged objects and the time of the next pass were only in memory, while the scrub's place was stored. So a node that restarted more often than once
a window never began another pass. Also, the scrub took every failed call for an archive that was away, and tried the same object for ever.

**Fix.** `DATA/history/scrub` keeps the damaged objects and the time at which the pass began. After a failed call the scrub asks whether the archive answers.
If it does, and the object fails again, the object is reported as damaged and the scrub goes on. It is read again in turn until it is mended.

**Tests.** In `crates/history`: `a_restart_keeps_the_report_of_damage_until_it_is_mended`, `restarts_do_not_put_off_the_next_pass_of_the_scrub` and
`the_scrub_names_an_object_that_cannot_be_read_and_goes_on`.

**Cost.** An archive that fails only some calls can get a good object reported as damaged, until it is read again.
