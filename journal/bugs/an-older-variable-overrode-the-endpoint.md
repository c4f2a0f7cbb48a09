# An older variable overrode the archive's endpoint

- **Topic:** The archive and history

**Found by** a model that read the archive's code against the manual.

**How it showed.** With both set, `AWS_ENDPOINT` won over the documented `AWS_ENDPOINT_URL`, so a node could archive to another server than its operator had named.

**Cause.** The variables were tried in the wrong order.

**Fix.** The documented one comes first, and the older one still serves alone.

**Test.** `the_documented_variable_names_the_endpoint_even_if_the_older_one_is_set`. It was written after the fix, which had gone in with other work on the archive.

**Cost.** A host that set both to different servers now uses the documented one.
