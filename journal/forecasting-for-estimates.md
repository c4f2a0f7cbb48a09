# Estimates run the waiting transactions, and no longer guess about them

- **Topic:** Wallets and the public ports
- **Summary:** In an outage, estimates and nonces run the waiting transactions under two scenarios, and guess nothing.

**Problem.** Execution stops at the first question that Harrowgate has not answered, and a new transaction runs after everything that waits there. [Earlier fixes](bugs/an-estimate-for-a-factorys-contract.md) guessed
from the shape of the sender's waiting transactions whether they might give its payee code, and a scan of opcodes guessed whether an account might spend further nonces. Two tests still showed a payment
to a contract estimated at 21,000 gas, which then ran out of gas and paid. The guesses also failed good estimates, such as that of any payment behind its sender's token transfer.

That entry argued that counting other senders' transactions would let any wallet stop every estimate. It assumed that a transaction cannot be run until Harrowgate has answered. A model that reviewed the open bugs saw that it can.

## What to run

| Option | Verdict |
| --- | --- |
| More guesses | Only running a call shows what it makes. |
| Go on as if every leg were held, as the review proposed | It passes both tests. It misses whatever happens only if a leg is denied, such as a rival for that leg's nonce, and it promises success to a wallet whose funds hang on a leg. |
| That, and the state after the last judged transaction | That state is no possible future, since waiting transactions with no leg run in any case. |
| **Two scenarios: every leg held, and every leg denied** | Chosen. An estimate is the larger of the two, and "cannot tell" if either fails. |

Only the last was built. Each scenario is an ordinary `PendingBlock` with assumed answers, and seals blocks that nobody sees, so there is no second copy of any rule. Reads of balances and storage still come from the judged state,
marked stale, since they promise what has happened.

**One forecast serves all readers.** It starts at the first read that needs it, and is extended as the log grows. The first plan started it again whenever Harrowgate answered. But while a backlog is worked off
answers arrive all the time, and each read would have run the whole backlog twice. So a forecast that has cost over 100 ms is kept until half of its backlog is done.

**Nonces.** A kept forecast may include a transaction that has since been refused, so its nonces cannot simply be reported. The pending nonce is still counted, and the forecast corrects only accounts
that spent a nonce on an authorization or a creation.

This deleted the outline of a transaction, the search of a sender's waiting ones, and the scan of opcodes. The index of transactions that name an account to which they give code stays, for deferred transactions only.
A new transaction overtakes those, so waiting for them is a courtesy.

## Cost

We cut Harrowgate off for three minutes at 1,500 transactions a second, with a debug build and 17 processes on three cores of a very busy machine. A probe began to ask for an estimate and a nonce when 240,000 transactions
waited. It was told "cannot tell" twice, and got its first answer after about 18 s. The answers that we looked at in the rest of the outage took 0.3 to 0.9 s. Of its 75 rounds, one more failed, as Harrowgate returned, and
its estimate took 11.5 s to say so. Release 0.3.0 was not timed, and needs no such start. A forecast executes each waiting transaction twice, so a node that cannot do that at the rate of arrival gives no estimates or pending nonces in an outage.

## What no estimate can promise

Suppose that n legs wait, each of which sets a bit in a contract, and that the payee does costly work only if the hash of those bits has a certain value. Harrowgate may hold any subset of the legs, and
to find the costly one a node must try 2^n. A node could instead refuse every estimate that reads anything that a waiting leg might write, but it cannot know that set without the same search.
And a transaction that is accepted between the estimate and the send has the same effect with no outage at all, as on Ethereum.

The bound that holds is this: an estimate suffices if what the transaction does turns on at most one of the answers that were open when the forecast began, and not on a block's time, number or hash.

**Tests.** `each_scenario_comes_true_if_harrowgate_answers_as_it_assumed` compares both scenarios with what a chain then does, on seeded traffic. `estimating` in the rpc node's tests has the two that were expected to fail,
a payee that exists only if a leg is denied, and a deferred call that only a waiting cut would run, which the old code did not even mark as stale. Four tests that expected -32002 now expect the very gas that is estimated after the outage.

**Second reading.** [A model that wrote none of the changes](second-reading-of-changed-tests.md#the-arguments) confirmed that no node can give estimates that always suffice, and the bound, provided that no transaction is accepted meanwhile.
