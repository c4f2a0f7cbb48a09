# A full node after a stall

- **Topic:** Wallets and the public ports
- **Summary:** After a minute without proofs, waiting stock wallets kept a one-core rpc node full for minutes. We saw late answers and no wrong one, but the checks never finished. It is not fixed.
- **Overturned by:** [waiting-wallets-kept-a-node-full](bugs/waiting-wallets-kept-a-node-full.md), which has the cause and the fix

**Problem.** A run of `stock-stall.toml` ended with 5,827 payments open, and so failed P4 and P8. Its rpc node has one core and no front, 3,000 stock wallets arrive each second, and no block is proved from the 8th second to the 68th. We repeated it once, on four shared cores, and read the node's counters meanwhile.

| Second | The node | The generator |
| --- | --- | --- |
| 70 | | 192,000 payments were open. |
| 100 | It had finalized 202,410 payments, and had 39 open. | It had heard of 35,967. The load had ended at 90 s. |
| 120 | It refused a new subscription with -32002, as a node that is behind. Its head moved in jumps, and its own calls to the log timed out. | It had heard of no more. |
| 140 | It had finalized 202,738. | It had heard of exactly 202,738. |
| 180 | It went on to finalize 471 more. | The drain ended with 476 open, and it had again heard of no more. |
| 400 | Its core was still full. | Our time limit ended the closing reads. |

**Late, as far as we saw.** The chain had finalized the backlog by the 100th second, and the two counts agreed whenever the subscription got through. Payments that are final but unheard would by themselves break P4 and P8. But no checker read this run, and the first kept only the promises' names, so **a wrong answer is not ruled out.**

**Where the core went.** At 115 s, `perf` gave 99% to the request threads, and under 0.1% to execution. They gave about 5,000 to 27,000 stale replies a second. The largest single cost, 11%, was choosing the next waiter of a budget, and the rest was spread over HTTP, timers and allocation.

**Why it lasts.** The node's feeds and its checks of Harrowgate's head share those threads. It made under one check a second, where it may make 200. Our reading is that the checks time out there, so the node cannot vouch for its head, and the wallets that it therefore puts off ask again.
We do not know what kept it full after the wallets' own limit of 180 s. The bench's closing reads were running then. Nor did we see how soon it recovers once its clients have gone.

**What might end it,** none of it tried:

- Run the feeds and the head's checks on a thread that clients' requests cannot queue ahead of.
- Choose a budget's next waiter without visiting every waiting client.
- Put fronts before the rpc node, so that polls fill a front and not the node that must follow the chain.
