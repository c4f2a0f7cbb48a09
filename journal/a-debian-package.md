# A Debian package and a dashboard

- **Topic:** Testing
- **Summary:** One script packs the guided binary for Debian, and restarts nothing. The dashboard's queries run against a real Prometheus.

**Problem.** An operator had to copy a unit out of the manual, make its user, and build the binary on each kind of host. The release archive had the plain build, though the profile-guided one uses about a tenth less CPU. There were alerts, but nothing to look at when one fired.

| Option | Result |
| --- | --- |
| `cargo-deb` | Not taken. It builds its own binary, and the guided one comes from two builds and a run. Completions come from that binary too. |
| A source package with debhelper | Not taken. Its scripts restart the units on an upgrade, which would take a host's replicas down without `kestrel ok-to-stop`. |
| **`dpkg-deb` on a folder, in the script that already made the archive** | Chosen. `dpkg-shlibdeps` gives the libraries, and `systemd-sysusers` the user. The script runs the demo from both results. |

The unit names its program without a path. systemd looks in `/usr/local/bin` and `/usr/bin`, so one file serves the package and a copied binary.

The dashboard has twelve panels, in the order in which an operator would look for the cause of a long wait. Its test has a real Prometheus scrape a devnet, and asks each query for a finite number with the labels that its legend names. Parsing the queries would have passed a renamed metric.
The test's first version made its payments before the first scrape, and the mean wait was then 0/0. So a panel of means is blank on an idle chain, which is right.

**Not tested.** No test loads the file into Grafana, runs `dpkg --install`, or starts the unit under a running systemd. CI packages its test build, and not the guided one.
