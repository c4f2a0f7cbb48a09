# A second opinion on the time

- **Topic:** Replication
- **Summary:** After every machine has rebooted, the time steps only if a named HTTPS server or the operator agrees.

**The problem.** If every machine rebooted and most came back under 15 minutes ahead, the chain took that time, and allocations expired early, for good.
[The group's clock](group-clock.md#why-one-leap-cannot-be-refused) proves that no rule can tell this from a longer outage. The proof is sound, but it was used with two premises that were our own choices:
that nothing outside the machines is trusted for the time, and that a power cut must end with no person even so. The second put time before a right answer, which is the wrong way round for this product.

The options were argued, and the last was put under the clock's simulation and run on real processes.

| Option | Verdict |
| --- | --- |
| Make the 15 minutes a setting | The default would be either unsafe, or need a person after every power cut with no way out. |
| Go on, but put off expiries while the time is in doubt | A leg on such an allocation must be paid or refused, and both are final. So the chain would stall at the first one anyway, and blocks' timestamps would open time locks early. |
| Ask the kernel whether its clock is synchronised | A bad time server makes it say yes. |
| Plain NTP | It is not authenticated, and is probably what set the wrong clocks. |
| NTS or Roughtime | They are authenticated and precise, but need a new protocol in the binary, and servers that few closed networks have. We need seconds, not milliseconds. |
| The time at which the archive stored a probe | For a folder, that may be the replica's own clock, which would confirm itself. Nothing says whether it is, and a restore drill must not write. |
| **The `Date` header of HTTPS servers that the operator names, or else the operator** | Chosen. TLS authenticates it, and any object store gives it with no key and no write. |

## A source confirms, and never sets

The first idea was to feed a source into `limit_step`, as the other group's time is, and take the earlier of the two. But a slow source would then set the time back by itself, and legs would draw on expired allocations.
So the time still comes from the wall clocks, and a source can only agree or not. A wrong start needs both to be wrong alike. Most of the sources that answer must agree, so that one which shares the hosts' bad time server is not enough while another contradicts it.
Counting silent sources against the start was rejected, since a power cut often takes some of them too.

## The bound

A reboot puts the time at most 10 s ahead, where it was 900 s.

- With no outside clock, the step from the last entry is at most 10 s, and the true time is not before that entry. This keeps a quick restart that has lost its `clock` files from needing anybody.
- A source's reading spans the header's second and a round trip of at most 4 s, and the wall clocks may be 5 s outside that span.
- The operator's spans the 4 s that the call may take, with the same 5 s.

Three things remain assumptions. Wall clocks that stay wrong for minutes on a running chain still pull its time, by 1%. A restore, or a start in which every replica that answers is empty, takes the wall clocks as they are, since an operator has ordered it.
And clocks that are slow by just the length of the outage look like no outage, which makes expiries late and never early.

## A second bug, found on the way

`confirm-time` checked only the clock of the replica that heard it, and then let that replica take the *majority's* time. So with two right clocks and three that were ten minutes ahead, the command confirmed the leap. It also allowed a minute's difference.
The operator's clock is now one more outside reading, which is compared with the time that is about to be taken.

## A hole in the first version

A group with no dated entry is new, and takes the wall clocks as they are. A start looked for that date only in the tables, whose first checkpoint comes up to 300 ms after the group begins. So a test that killed a fast build as soon as it was ready saw it go on unconfirmed.
Replicas that were killed 0, 50 or 100 ms after they were ready went on, and those killed after 200 ms or more waited. A start now reads the date from the Raft log too.

## Costs

A deployment with no source now needs an operator after any reboot of every machine, where it needed one after 15 minutes. `init` says so each time. A source is seldom needed, so it could be broken for months unnoticed; hence each replica checks it once a minute.
The sources are in `topology.json` and not in each config, because nodes reload that file: an operator can add one to a chain that is already waiting.

Under the fault injector, a node's boot and wall clock are simulated, so the host's real clock stands in for a source. Fault tests therefore model a deployment that has one. The tests in `confirming_time` run without the injector, and cover the default.

## Tests

`a_leap_does_not_move_the_time_even_if_every_machine_has_rebooted` was expected to fail, and passes unchanged. `after_a_reboot_the_time_is_at_most_ten_seconds_ahead_unless_most_sources_share_the_error` checks the bound in 224 cases, and that each group which waits goes on once its clocks are corrected.
Five tests of going on after an outage now have a true source, and assert what they did before.

**Second reading.** [A model that wrote none of the changes](second-reading-of-changed-tests.md#the-arguments) confirmed the argument, and the bound for each reboot. It refuted a bound of 10 s in all: two quick reboots gave 18 s, although a true source answered.
