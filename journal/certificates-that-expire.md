# Certificates that expire, and an authority that can be replaced

- **Topic:** Operating
- **Summary:** Nodes reread their keys, and an authority is replaced in three steps, with new keys.

**The problem.** A model that tried release 0.3.0 as an operator would found no way to replace the authority. Certificates lasted until the year 4096, nodes read them only at start, and the operator made every participant's TLS key.
So one copy of the deployment's folder was good for ever.

## Where a node gets a new certificate

| Option | Verdict |
| --- | --- |
| Nodes ask an online authority, as with ACME | Renewal would need no operator, but the authority's key would leave the safe, and the chain would gain a service that must not be down for long. |
| Certificates go in `topology.json`, which is already reloaded | Tools read their identity from `keys.json`, so there would be two places for one thing. |
| **A node rereads `keys.json`** | The operator copies files out exactly as after `init`. The topology's reloader became a general one, which also serves public certificates from any other authority. |

The reloader compared times of modification, which `rsync -a` preserves. It now compares times of change, so that a file which becomes readable after a `chown` is read too.
It costs each node one more thread that wakes once a second, and two with a public certificate.

## Three steps, and not a cross-signature

With a cross-signature, nodes could take new certificates before all trust the new authority, which saves one copy. But the authority was made with a path length of 0, and the usual reason to replace it is that its key is no longer secret.
So it takes three steps: trust, use, retire. The first draft had one command that took whichever step was next. Repeating that after a crash would have taken two, so each step has its own name.
`secrets.json` is written first, and every other file is brought in line with it.

## What the first draft missed

- **Certifying the old keys again would have shut nobody out.** The nodes' keys lie in the same folder as the authority's, and a server shows its certificate to any caller. So a new authority gives new keys.
  An ordinary renewal keeps them, because an rpc node seals its archived catalog with a secret that comes from its key.
- **Open connections outlive a retirement,** and they last for months. Each end now checks its peer's certificate again whenever its own files change.
- **A relay keeps up to 64 MiB of batches that the log signed under its old certificate.** A follower would have named that relay as a liar, and shunned it for ten minutes.
  A list of retired authorities would have grown for ever. Instead, all authorities of one deployment share a name, and a good signature under an untrusted certificate with that name is refused without an accusation. A liar can claim the name too, but it could as well have stayed silent.

## Expiry is a new way to stop the chain

The default life is a year. From 30 days before its end `status` fails and an alert opens a ticket, and from three days it pages. Certificates are valid from 1975, so that a slow clock shuts no node out.
A host whose clock jumps past the expiry opens no new connections, which costs time and no right answer.

**Tests.** `certifying.rs` takes all three steps under load on real processes, with a thief who holds the old operator's key on an open connection, and a participant whose private keys never enter the operator's folder.

**Found afterwards.** A model that tested this renewed with a `secrets.json` from between the second and third steps, and the retired authority was trusted again. The check for an old copy had looked only at the authority that issues.
A public certificate of two days from another authority also failed `status`, as any that is renewed automatically would have. Those now count only once they have expired.
