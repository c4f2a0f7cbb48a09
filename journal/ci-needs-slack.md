# CI needs slack

- **Topic:** Testing
- **Summary:** A small cluster needs about one core by the clock, so the pool runs two on four cores and not three.

## The problem

In three of four runs of the pool, many cluster tests stalled at once. The load average rose from about 40 to between 400 and 700, and the host took up to 35% of the machine's CPU. One such run failed 12 of 2,552 tests within three minutes, and the rest passed.
The stall began in different tests each time.

## What we measured

| What | Result |
| --- | --- |
| An idle cluster of the tests' size: 17 processes of the test build, with 200 ms blocks | 0.68 cores, and 11,000 wake-ups a second |
| Six of the tests that had stalled, each on four busy cores | 0.69 to 1.15 cores each, from start to end |
| Touching 1 GiB of huge pages that the virtual machine had given back to its host | 3.6 s, against 0.07 s for memory that it still had |

A cluster's heartbeats, blocks and polls come by the clock, so it needs that core however little it gets done. Twenty-four clusters need about 22 cores, and a machine of 32 that loses a third has 21.
Past that point each cluster has 15 or more threads in line, which is the load that we saw. Its replicas then desert their leaders, and that is more work.

## The options

| Option | What it bears | Chosen |
| --- | --- | --- |
| Three tests on four cores | The loss of about 30% of the CPU | No |
| Two on four, and four cores for each test that plays a fixed rate | About 55% | Yes |
| One on four | About 75%, for twice the time again | No |
| Start no cluster while over three threads a core are in line | It lets an overload end, but saves no test that is running. | Yes, for up to two minutes |
| Retry a test, or lengthen its limits | It would hide real bugs. | No |

The shares that each option bears are arithmetic from the costs above. We cannot make a host take CPU on demand.

## The result

Two runs then passed all 2,576 tests, in 20 minutes each without the build. In a third, the load average stayed near 200 for twelve minutes, and the host was taking about 30% when we looked. One of the first 537 tests failed, and we ended the run there.
That test, `the_folders_of_release_0_4_serve_nothing_until_they_are_activated`, does not repeat a read that a starved node answers with "behind". So the slack makes such failures fewer, and does not end them.

## A wrong guess

The cost of fresh memory looked like the cause, since the tests start thousands of processes. But nodes start without huge pages, and ordinary pages cost the same 0.8 s a GiB whether or not the machine had rested.
