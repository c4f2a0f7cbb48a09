# `status` needed the file with every party's token

- **Topic:** The operator's tools and the manual

**Found by** a model that read the code.

**How it showed.** A monitoring host needed `cluster.json`, and so could act as any bank.

**Cause.** One file served every command.

**Fix.** `init` also writes `monitor.json`, with no token. Without the operator's certificate, `status` took the confirmers from genesis, and would have reported a stall after one was removed. It now reads them from the status of Harrowgate's leader.

**Test.** `status_needs_no_secret_and_still_knows_who_must_confirm`.

**Cost.** With that file alone, `status` does not show the chain's protocol version.
