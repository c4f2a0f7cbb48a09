# Checking appends together

- **Topic:** The log and its followers
- **Summary:** Under load, the leader gathers appends for 8 ms and checks their signatures as one.

**Problem.** On 34 machines without AVX-512, offered 150,000 a second, the chain stopped at 78,000. The log's leader had four cores, and [its check of signatures](the-logs-leader-checks-signatures.md) took 24 µs for each transaction, in appends of about 260. Half of all sends were shed.
With eight cores it carried the rate, for 3.1 of them. Release 0.5.0 had needed 1.2 for everything.

## The floor

A check has a fixed part of about 0.6 ms: the later passes over the buckets, and one division for each round of additions. These are the best of five runs of `check_cost` with `KESTREL_NO_AVX512=1`, on one core of a busy AMD EPYC.

| Transactions in a check | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs for each, with AVX2 | 43 | 41 | 19 | 15 | 9.4 | 7.9 | 7.1 |

So the floor is about 7 µs with AVX2, and 3.9 with AVX-512.
Small appends also each paid for two changes of thread, and with AVX-512 those under 200 were recovered one by one, at twice the cost of a large sum.

## Options

| Option | Verdict |
| --- | --- |
| **Gather all nodes' appends for 8 ms, and check them as one** | Built. It begins at 16,000 a second, or 1,000 appends. A check closes at 2,048 transactions, and several run side by side. |
| The four followers check, and vouch to the leader | Not built. Each append would cross the leader's link once more, and a slow follower would hold up acceptance. It lowers no total, and one leader of eight cores now has room for over 300,000 a second, by estimate. |
| The rpc node sends each signature's `y`, so no square root is taken | Not built. The root is about a quarter of the check, by its share of squarings. It needs a second form of the append, since the stored one is frozen. It is the next step. |
| Weights of 64 bits | Argued only. The keys' multipliers keep their 256 bits, so it saves a sixth of the sum, for a weaker bound. |
| No calls of `memcpy` around the AVX2 multiplication | Tried, and no gain. See below. |

If a joint check fails, each of its appends is checked alone, so only the forger's is refused. A forger can thereby make the checks that it joins about three times as dear, until the operator acts on its name in `kestrel status`.
Up to eight small transactions are checked on the thread that has them.

**A wrong guess.** The cluster's profile gave `memmove` 13% of the leader's work. A number on eight lanes has 288 bytes, which is just over what the compiler copies in line. Copying limb by limb took that function from 3.7% of `check_cost` to 0.7%, and the multiplications rose by as much: 23.4% in all before, and 24.2% after.
The copy had only been where the processor waited for the product.

## The result

In [the next run at 150,000 a second](where-the-time-goes.md), the leader's workers took 1.33 cores against 3.09, and nothing was shed. That run had AVX-512 and the earlier one did not, so the processor accounts for much of the difference.

[On one machine](what-an-edit-costs.md#the-result), with AVX2 for both builds, the log's workers took 29 µs a send against 40 at 35,000 a second. The price is time: the median wait until a send was accepted went from 38 to 55 ms. At the reference load nothing is gathered, and that wait is as before.
