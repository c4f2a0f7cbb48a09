# An audit of a healthy chain said that cash was not conserved

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One audit in ten under load reported that a bank's updates stopped early.

**Cause.** The pages were planned from one reading of the bank's last update, and compared with a later one. An edit between the two could lie past the last page.

**Fix.** The statement is compared with the reading that its pages were planned from.

**Test.** `an_audit_passes_and_catches_each_falsified_record`, which also checks that a statement that is cut short is still found.

**Cost.** None.
