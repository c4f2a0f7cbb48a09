# An empty replica over 500 ms away never learnt its group's identity

- **Topic:** Links and followers

**Found by** a model that read the code, and shown by one that tested from outside.

**How it showed.** With 300 ms each way, a replica on an empty folder still waited for its peers after 40 s.

**Cause.** Each question had a fixed 500 ms.

**Fix.** The limit doubles after each round that it ends, up to 8 s.

**Test.** `disks::an_empty_replica_joins_from_far_away`.

**Cost.** An empty replica that has waited long beside a silent peer can take 8 s to notice a bootstrap.
