# `init` wrote deployments that were unsafe or of no use

- **Topic:** The operator's tools and the manual

**Found by** a model that read the code.

**How it showed.** It accepted well-known keys on public hosts, three of five replicas at one site, a host with no address among remote ones, an account with a wrong checksum, and a chain that funds nobody, as its own example did.

**Cause.** It checked each value alone.

**Fix.** It refuses each of them and says why. `--allow-unsafe` overrides all but the checksum. A hazard that a chain already has is a warning, since that chain must stay manageable. So is a crowded site on an existing chain, because a replacement passes through one.

**Test.** `an_unsafe_deployment_is_refused_and_one_that_exists_stays_manageable` and `the_example_is_safe_and_survives_any_host`.

**Cost.** The example needs an account before it runs. A deployment for a benchmark, or with its replicas at two sites, needs the flag.

**Later.** A model that tested the fix from outside found that one host with no `address` and `listen = "0.0.0.0"` still got the development keys, since only addresses were looked at.
A new chain is now refused if an rpc node listens beyond loopback, and an existing one gets a warning. The same test has this case.
