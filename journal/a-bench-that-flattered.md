# A bench that flattered the product

- **Topic:** Testing
- **Summary:** The bench follows viem call for call, and slows a builder from outside. It has the baselines of release 0.5.0 under an overload and with a site lost.

## The problem

Two models that studied release 0.5.0 found collapses that `kestrel bench` could not show.

- One wrote a generator that follows viem after a refusal. An rpc node on one core carried 2,600 payments a second, accepted 57 when it was offered 3,500, and did not recover. With the bench's calls it accepted 3,096, and recovered.
- The other scaled a national peak down to 5,000 a second and cut the leaders' site off. The chain committed 51 to 69%, but only with a patch that limited the lead builder to twice the offered legs. Without it the chain kept its rate.

The bench also had no TLS, though that is two thirds of a stock payment's cost, one distance between all sites, and one token, which a faster executor would be written to recognise. Its wallets gave up a shed send, so that their next payments waited up to 30 s for the nonce.
All 553 payments over 25 s in three of the first model's runs were of that kind, and the report mixed them with the rest.

Any tuning against that bench would have been aimed at the wrong load.

## Everything works from outside the nodes

A gain can be claimed only against the old release under the same generator. So `--binary` starts another release's nodes, and no new condition may need their help. That decided three designs.

**Limiting the lead's execution.**

| Option | Verdict |
| --- | --- |
| A budget of legs inside the builder, as in the patch | It is exact, and the same on every machine. But 0.5.0 has no such fault, it is a test's switch in the builder's core, and a cheaper executor would show no gain under it. Not built. |
| `slow_cpu`, which exists | It stops the whole process for most of every 100 ms, so it adds long stalls to every call and ping. That is another fault. Not tried for this. |
| Stop only the executing thread with `ptrace`, for a multiple of the CPU time that it has used | **Chosen.** It needs only the thread's name, and if the bench dies the kernel lets the thread go. Its factor depends on the machine. |

`few_cores` is there for the same reason: the first model had pinned its rpc node with a script, and a baseline should be one file.

**TLS.** A devnet has `--tls` now. That of 0.5.0 does not, though its nodes can serve TLS, so the bench starts such a devnet once, gives its nodes certificates, and starts it again. The ledgers' ports stay plain in both.
With one TLS configuration for all wallets, each would have resumed the session of the one before it. So each has its own store of sessions.

**The unknown token** cannot be in an old release's genesis, so the run deploys it. Minting for 100 million wallets would take longer than a run, so every address starts with a grant that is not stored.
The price is that a wallet's first transfer adds a slot. Its figures therefore include growth of the state that the development token's do not.

Unequal distances needed nothing new in the nodes. The injector's delays add up, so a node gets one for each farther site.

## Following viem

I replaced the gentle wallet, and did not keep it under another name, since nobody should measure with it. I wrote the new one from viem 2.58's source, and `tests/clients/bench.test.ts` plays 39 scenes through a scripted proxy, once with each.
It compares the calls and the step at which viem throws, and checks that both pause for long enough.

**My wrong guess.** When the head leaps by several blocks, viem handles each at once, so I had each ask for the receipt. One scene failed: viem merges equal requests that are under way, so they share one call. Each block is still downloaded.
At the URL for wallets, where that call is held, my version would have overstated the herd. Reading the source had not shown it, since the merging is an option of the action and not part of the wait.

The bench downloads blocks but does not parse or keep them, and takes a zipped one's size from its trailer. Thousands of wallets may be reading megabytes at once.

Resending shed bytes is off by default, because it would change what the overload workloads measure: nobody would count as turned away. `behindOwnNonce` sets the payments that waited for a nonce apart in either case.

A wallet still takes its nonce when it arrives, and not from the fill. So one that gives up before its send leaves a gap that a real wallet would not. Use many wallets and `sender_zipf = 0` for an overload of fills.

## The baselines

The nodes are release 0.5.0 (`cffc3f29`), and the bench is `d9d9c5a3`, both release builds. The machine was a 32-core AMD EPYC virtual machine, with the data in memory. It ran two to four of these clusters at once, each on cores of its own, and nothing else.
Every run is listed, in order. None broke a promise.

### An overload of stock wallets

```sh
taskset -c 0-15 kestrel bench workloads/stock-overload.toml --binary OLD --dir /dev/shm/c --json out.json \
  --rpcs 1 --verifiers 1 --ledgers 1 --logs 1 --builders 1
```

The rpc node has one core, and carries about 3,500 a second here. The floor is 4 s. The control is release 0.5.0's own bench on the same file without its fault, with the rpc node pinned by `taskset`.

| Offered, a second | 2,200 | 3,500 | 5,000 | 7,000 | Then 1,500 |
| --- | --- | --- | --- | --- | --- |
| `committedPerS` | 2,187; 2,191; 2,216 | 3,528; 3,328; 3,317 | 1,122; 818; 488 | **0; 0; 0** | **0; 0; 0** |
| The control's | 2,195; 2,194; 2,192 | 3,518; 2,967; 3,238 | 2,806; 2,614; 2,048 | 2,097; 2,082; 1,704 | 1,487; 1,486; 1,481 |
| `finalizedPerS` | 2,212 in each | 3,489; 3,441; 3,489 | 1,615; 1,029; 743 | 337; 8; 53 | **10; 20; 42** |
| The control's | 2,212 in each | 3,489; 3,117; 3,461 | 2,891; 2,480; 2,150 | 2,143; 2,298; 1,776 | 1,479; 1,481; 1,480 |
| Worst window's p99, s | 4.1 in each | 4.3; 10.2; 94.0 | 143.7; 67.1; 93.3 | 130.9; 62.4; 77.9 | 86.3; 48.2; 66.0 |
| The control's | 4.1 in each | 4.5; 5.9; 5.5 | 5.6; 5.9; 6.2 | 5.6; 5.5; 5.7 | 4.1; 4.4; 4.0 |

So the collapse is reproduced, and only the wallets' calls differ from the control: at 1.4 times its capacity the node finalizes 21 to 46% of that capacity, and afterwards 1 to 3% of a load that it could carry twice.
A payment made 6.9 to 9.0 calls, against the control's 2.6 or 2.7. viem threw for 164,000 to 179,000 payments before their send, and for 12,640, 22 and 1,417 while it waited for an accepted one.

`committedPerS` goes by when the bench hears of a block, and a collapsed node tells it late. So a 0 there means that it heard of almost nothing in that phase. `finalizedPerS` counts the phase's payments whenever they ended.

Three more runs began at 3,000 and went straight to 5,000, 7,000, 10,000 and 1,500. At 5,000 they finalized 1,825, 2,015 and 1,542 a second, and in the last phase 9, 6 and 4.

### The leaders' site lost

```sh
taskset -c 0-7 kestrel bench workloads/faults/edits-with-a-site-lost.toml --binary OLD --dir /dev/shm/c --json out.json \
  --ledgers 3 --logs 3 --builders 3 --rpcs 2 --verifiers 2 --provers 9
```

It offers 5,000 a second, for 16 s and then for 30 s with the site cut off. The floor is 6 s. The first site is 20 and 70 ms from the others. The two bold rows are the files as committed: `edits-with-a-site-lost.toml` and `edits-with-far-survivors.toml`.
The others change only the factor, and 1 is no limit. Wrong predictions are those of the whole run, and the columns before them are of the second phase.

| Survivors apart | Factor | Committed a second, before | After the cut | Turned away | Worst p99, s | Wrong predictions |
| --- | --- | --- | --- | --- | --- | --- |
| 90 ms | 1 | 4,969; 4,940; 4,938 | 4,978; 4,975; 4,962 | 0; 0; 0 | 6.7; 7.0; 6.6 | 184; 181; 175 |
| | 5 | 4,917; 4,894; 4,922 | 4,977; 4,970; 4,991 | 3,326; 2,306; 4,083 | 7.7; 8.4; 7.1 | 138; 135; 142 |
| | 6 | 4,903; 4,974; 4,891 | 4,905; 4,949; 4,173 | 6,352; 4,825; 27,107 | 8.3; 8.7; 8.6 | 141; 122; 113 |
| | 7 | 4,817; 4,817; 4,872 | 4,643; 3,870; 4,058 | 10,932; 38,045; 28,506 | 8.0; 8.8; 8.5 | 125; 122; 126 |
| | **8** | 4,937; 4,868; 4,783 | **3,701; 3,978; 3,749** | 36,524; 31,239; 43,266 | 8.5; 8.3; 8.8 | 114; 111; 108 |
| | 9 | 3,553; 4,753; 3,271 | 3,098; 3,511; 2,333 | 70,500; 46,503; 100,133 | 19.8; 9.1; 27.5 | 107; 114; 107 |
| 148 ms | 1 | 4,784; 4,943; 4,801 | 4,929; 4,863; 4,959 | 7,667; 4,452; 5,351 | 8.2; 7.8; 8.5 | 116; 110; 115 |
| | 5 | 4,773; 4,771; 4,838 | 4,444; 4,491; 4,435 | 18,471; 15,732; 18,591 | 9.3; 7.9; 7.8 | 101; 96; 96 |
| | **6** | 4,803; 4,806; 4,745 | **3,554; 3,927; 3,235** | 47,032; 31,056; 55,890 | 9.9; 8.1; 9.2 | 97; 101; 106 |
| | 7 | 4,462; 4,691; 4,767 | 2,863; 3,767; 2,983 | 71,193; 38,172; 61,334 | 15.6; 9.2; 9.7 | 90; 91; 94 |

At 148 ms, the distance of the study's runs, the chain commits 65 to 79% and turns 31,000 to 56,000 away. The study had 51 to 69%, and 40,000 to 56,000 in 24 s. At 90 ms it commits 74 to 80%.
Builders ran about 200,000 to 240,000 records again in each of those runs, and an edit's answer had a p99 of 2.0 to 2.5 s after the cut.

**The factors were chosen from this table.** Each is the highest at which every run committed about 95% or more before the cut, so that the loss is the site's and not the limit's. I did not measure how full the thread then is.
My first guess, 4, lost almost nothing. On a busy machine, 8 collapsed the chain before the cut. So compare releases only on one quiet machine, and look at the first phase.

Wrong predictions fall as the limit tightens, since each takes longer to recover from. Their count is thus no measure of the harm, though a cure should bring it near zero.

## Not done

- There is no baseline yet for TLS, the unknown token, respends or resending. They were run only small, on both releases' nodes.
- The repeated appends after an election, which the second model also found, need a capped link at 100,000 a second. No workload here shows them.
- The fall to a sixth that many machines showed is not reached at this scale.
