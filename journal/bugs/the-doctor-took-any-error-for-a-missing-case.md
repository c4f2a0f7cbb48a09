# The doctor took any error for a missing case

- **Topic:** Wallets

**Found by** a model that read what had become weaker between releases 0.3.0 and 0.4.0.

**How it showed.** It was read, and no run showed it. `--doctor` proves that each independent check can fail. A mistake in one of its lies could have removed that lie and all that followed it, and CI would have passed.

**Cause.** A random record can lack the case that a lie needs. To allow for that, any `StopIteration`, `IndexError` or `ValueError` anywhere among the lies counted as one missing case.

**Fix.** Only a search that is written with `case`, inside `IfPresent`, may find nothing, and that skips only the lies of its own block. Any other error fails the run.

**Test.** The part `legs-and-outages` of `tests/independent/run`.

**Cost.** None.
