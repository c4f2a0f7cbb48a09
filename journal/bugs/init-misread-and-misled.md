# `init` misread values, and said false things of a running chain

- **Topic:** The operator's tools and the manual

**Found by** a model that deployed the product as a new user would, and another that typed its files as people do.

## Values

| Typed | Was read as | Now |
| --- | --- | --- |
| `retain = "3M"` | Three minutes, since the text was put in lower case. `--expires 90M` was meanwhile 90 months. | Refused, by one parser for every duration. |
| `site = "east "` | A site of its own, so two of three replicas at one site passed. | Trimmed. Sites that differ only in punctuation are refused, and so is a forgotten `site`, which was the site `main`. |
| `address = "192.0.2.256"` | A DNS name, so the host listened on every interface. | Refused, like every form that a resolver would read as a number. |
| `address = "Localhost"` | Loopback by the check for hazards, and a name by the code that chose `listen`. | One function decides. |

Reading `M` as months, as the library does, was rejected: `30M` would then keep two and a half years for somebody who writes `2H` and `20S`, which have always worked.
Merging `east 1` with `east-1` was rejected too, since `dc1-1` and `dc11` may be two sites. A refusal costs one edit, and is never wrong in silence.

## Statements about the chain

All three had one cause: `init` inferred the chain's state from its own folder.

- **A participant that was not in genesis "confirms nothing".** It said so for ever, with the key that it had made. For a participant with its own key, following that advice let the operator confirm in its name. `init` now asks Harrowgate, and says so if it cannot tell.
- **An edited `proverKey` was ignored.** That was worse than it looked, since the next prover that was added would have got the edited key, and a ledger replica edited tokens. Keys and the chain's timing are now compared with genesis, and tokens and the authority with the nodes' `keys.json`.
  A later participant's key is in neither for certain, since the manual lets its `keys.json` be edited, so a difference there is named but not refused.
- **Five replicas for a group of three passed in silence.** Refusing was rejected, because replacing two dead members takes the very same edit. So every place that had counted the topology now counts voters: `init`, `status`, the newcomer's own status and the alert `OneFailureFromLosingQuorum`.

**Cost.** While a chain that has started is down, `init` waits 5 s for it.

**Tests.** `a_value_is_read_as_it_was_meant_or_refused_by_name`, and those in `initializing::advising`.
