# A private chain

- **Topic:** Wallets and the public ports
- **Summary:** Tokens and rights decide what each wallet and bank can read.

## The problem

With one address and no token, a model that played a bank's customer read a stranger's balance, each payee, a clinic's invoice and an IBAN. No bank could put customers on that. Nor did any bank answer for a wallet, so none could stop its own customer.

A model that studied this on release 0.5.0 showed that filtering reads is not enough. On a devnet it read another's balance in seven ways that each concern only the caller's own transaction:
a call with no `to`, a state override, a creation's own log, the CREATE2 deployer, a delegation to Multicall3, a payment to code that was there already, and resending bytes that the other had signed.
A header's bloom also named a payee, and `/metrics` on the public port counted everybody's payments. Its prototype was a proxy. Of 108 replies on two chains that differed only in others' business, 62 differed without the proxy and none with it.

## What was chosen, and what was not

**The rules are applied by rpc nodes, and not in execution.** A rule of execution would bind every verifier and need a fork, and would still hide nothing from a participant, which has the state. So participants see everything, and the manual says that first.

**Privacy is one account in genesis.** A node's setting would let one default file open the chain. A new field of genesis was the first plan, but the contract's presence says the same, block 0's hash covers it, and no format changes.
An rpc node asks its state and not its files, so an edited `genesis.json` at a front yields callers that see nothing.

**Tokens have the format of Tempo's zones,** which viem can already make. They are free, so budgets still go by address. A front only recovers the signer and passes it on, and every decision is an rpc node's.

**One table names each method's class, and its default is auditors.** The alternative, a check in each method, fails open for the next method that somebody adds. Redaction works the same way: a header keeps ten named fields, and any other becomes zero.
Tempo answers a stranger's balance with 0. That is a wrong answer, so this gives an error.

**A send is judged by its sender's rights, and not by its caller's.** The study exempted auditors from the list of functions. If that meant the caller, an auditor's relay would run any wallet's creation, and the wallet would read the result in its own receipt.

**A payment to code needs its `receive()` listed.** The study allowed any payment with no data, and relied on the operator to review every contract. That leaves the sixth leak open for a contract in genesis, or one that an auditor deploys for its own use. The check costs one read of an account.

**A payment's reference must be text.** The first idea was to allow any data to an account with no code, since that runs nothing. But the check reads the head, and a call can name another block.
An account can have code in the pending block, for a whole proof's time, or have had a delegation in the past. Text has no zero byte, so it cannot give a function an address. A cap on gas does not help: EIP-7623's floor leaves spare gas in proportion to the data.

**`claimFor` must name a wallet that its caller sees.** The study listed all four of the gateway's calls. But this one pays any address, and the EVM charges 25,000 gas more for one that is empty.
No leg is checked at a past block, so estimates with an invented deposit gave the block in which any address was first paid.

**Another's transaction is answered like one that does not exist, in failures too.** A node that cannot reach the log gives an error for an unknown hash. A plain `null` for a hidden one would then show that it exists. So the node looks up the hash's complement, and gives whatever that gets.

## Rights and a lagging node

A public chain's node answers some reads, and takes sends, without knowing Harrowgate's head. Here that would honour a right that has ended. So whatever rests on a right first waits for the usual check of the head, and shares it with the method that follows.
A wallet's questions about itself rest on none, and wait for nothing new. Every send does wait, since any sender may just have been suspended. The alternative was a suspension that holds "soon", which no test can pin and no bank can rely on.
While Harrowgate is away for all, the node asks its peers instead, so sends are still taken.

An answer can show a later block than the one whose rights allowed it. So the rights are read again if the head has moved, and a subscription is judged after each message has been made and before it is sent.

## Rights and a restore

Rights are state, and a restore undoes state. A revoked auditor would see again, and a suspended wallet would pay.

| Option | Why not |
| --- | --- |
| Tell the operator to redo revocations | The right is back from the first read, before any block can open. |
| Carry revocations over from the archive, as Harrowgate does | It needs writes outside a transaction, and so a fork. And nothing proves that the archive's end is whole, which is why Harrowgate needs rejoining as well. |
| Close everything until the officers reopen | One command would bring back every right unread. |

So each grant names the recovery in which it was made, and a node honours it only while that is the chain's. Nothing comes back unless two officers grant it afresh, and a grant or a consent that was signed for the undone chain is of no use.
A bank rejoins in one transaction, since asking every wallet for a new consent is not feasible. The cost is that no wallet pays for two more commits after a restore, and a bank's wallets not until it has acted.
An officer's own right does not lapse, or nobody could renew the rest. So a removed officer is back after a restore, and can revoke but not grant alone.
A forced recovery of the log alone undoes no final block, and lapses nothing.

## The officers

The study had one owner. Two officers are needed for whatever shows somebody more, and with exactly two a lost key could never be replaced, so there may be any number.
A revocation cancels all requests, which also gives an officer a way to take one back. That would let a hostile officer cancel its own dismissal for ever, so dismissals have a counter of their own.

## What it costs

The aim was at most 15% more CPU for a stock payment. `scripts/measure_privacy.py` played 4,000 a second for 20 s, each on its own connection and with a token that no node had seen. One release build ran the three kinds in turn, three times, with new seeds and every answer checked.
The machine was a 32-core AMD EPYC without AVX-512, on a host that was busy with others' work.

| | Public | Private | Private, flooded |
| --- | --- | --- | --- |
| Rpc nodes, µs a payment | 808, 820, 773 | 984, 916, 980 | 1,601, 1,620, 1,590 |
| All nodes, µs a payment | 1,617, 1,620, 1,529 | 1,814, 1,681, 1,816 | 2,344, 2,494, 2,255 |
| Until accepted, median in ms | 60, 57, 58 | 74, 72, 77 | 77, 100, 71 |
| Until accepted, p99 in ms | 165, 154, 147 | 173, 190, 200 | 177, 269, 128 |
| Until final, p99 in s, over a floor of 4 | 4.14, 4.11, 4.13 | 4.13, 4.14, 4.14 | 4.12, 4.19, 4.10 |
| The flood's tokens | | | 716,000, 520,000, 853,000 |

By the medians, the cluster meets the aim at 12%, though its worst pair gives 19%. **The rpc nodes miss it, at 21%.** The study had expected one recovery of about 50 µs, and the rpc nodes spend about 170 µs more.
That has not been profiled, and no part was measured alone. Besides the recovery, a payment now has a hop to the thread that recovers tokens, a check of the head for its send, a second parse of its fill, and a second lookup of its hash before its receipt.
The last two could go, if the methods took the parsed call and the found sender from the check. A front also does not gather the balances and nonces of callers that have tokens, so reads through fronts cost more, by an amount that was not measured.

In the flood no payment was turned away and no call failed. The flood itself was not turned away either: it had 1,000 connections, and there were cores to spare. So these runs do not show how a full node divides its time.
A test of the checker does: behind a line of another client's tokens, one waits for a small part of that line.

## Tests

The test of non-interference plays two chains on the scripted stores' stepped clock. It compares every reply to a wallet and to a bank, directly and through a front, over HTTP and WebSocket, hiding only blocks' hashes, places in a block, cursors and the suggested prices, which follow the real clock.
It also records an auditor, and fails unless each restricted method's probes differ for that auditor. So a probe that could show nothing does not count.

`tests/planted-bugs/privacy` opens 30 gaps, one at a time, and each fails a test. The tests of non-interference and of unlisted methods find 23.
The other seven need a send that is accepted, code that is not final, a failure, a held call, a lagging node or a restore, and have tests of their own. One build has all the gaps behind a variable, since a build for each would take half an hour.

No release has had a private chain, so an upgrade was tried once, outside the suites: a stopped devnet went to the stand-in for the next release, which activated its version. A registration, a suspension, a grant and a revocation all held. Release 0.5.0's rpc node refused the chain's genesis.
