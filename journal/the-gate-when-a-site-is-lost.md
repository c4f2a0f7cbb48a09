# The gate when a site is lost

- **Topic:** Wallets and the public ports
- **Summary:** Sends wait out an election in the order of their arrival, a batch takes one trip to the log, and nothing that the gate does while it sheds leaves room unused.

**Problem.** Three sites were 20, 70 and 90 ms apart, with six rpc nodes. When the leaders' site was cut off at 100,000 sends a second, a pause of a few seconds in the log made the gates shed, and with wallets that resend they never stopped: the wait rose by 91 s on 709bc6a5.
A later build (e4cf983e) recovered after 15 s at that rate. At 150,000 it shed to the end of the run, while appends took 0.13 and 0.22 s, three or four of each rpc node's eight cores were idle, and the log carried 70,000 to 130,000 a second.
