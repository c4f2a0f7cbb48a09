# Leaving the balancer within a second

- **Topic:** Wallets and the public ports
- **Summary:** A node tells a partition from an election by whether either group's majority answers.

**The problem.** A model that tested release 0.3.0 cut off one site of three. Its rpc node stayed in the balancer for about 5 s, and 26 to 38 stock payments failed, at eight a second.
The site's replicas went on sending heartbeats for 1.1 s, and the node then waited for 3 s of silence.

| Option | Why not |
| --- | --- |
| A shorter silence | When the leaders' site is lost, every other site's feeds stand still for 0.8 s too. A balancer would drop all nodes at once. |
| Asking the near replica whether it is in touch | It also has to outlast an election. |
| Failing `/ready` when a check of the head fails | It takes a second, and fails everywhere while Harrowgate is away. |

**The choice.** What tells a partition from an election is who answers. After 250 ms in which neither group's time has moved, a node knocks at every replica. It is isolated if neither majority has answered 400 ms later.
A first knock would need a handshake of several round trips, and could make a healthy node seem isolated. So nodes also knock every 2 s while all is well.

The verdict is quick, and so less sure than the old one. It fails `/ready` and ends held calls, and changes no answer: reads and subscriptions keep their rules.

In two runs at 80 ms, the cut-off rpc node reached it within 0.06 s of the other sites' call for votes, and before their new leaders took office. In those runs' six losses of a site, no node at a surviving site reached it.

**A frozen node** can say nothing, so the balancer's timeout decides. A wallet whose receipt is held there waits 10 s unless the balancer closes its connection. The bench's balancer checked once a second, waited 2 s and closed nothing. It still does by default, and a workload can now set all three.
