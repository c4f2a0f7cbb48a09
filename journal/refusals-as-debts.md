# Refusals as debts

- **Topic:** Wallets and the public ports
- **Summary:** A sender owes for its refused bytes, and backs off before the log stores more.

**Problem.** A refusal is free, and the log stores the transaction before anybody knows its fate. On 0.1.0 one wallet wrote 191 GB a day to every log replica and rpc node.
Yet honest senders are refused in bulk too: one bad leg at the head of a payroll refuses 20,000 payments, and a payout wallet with 1% of bad legs is refused all day.

| Option | Why not |
| --- | --- |
| Charge a fee for a refusal | It would spend the nonce or change state with no transaction, and a revoked allocation is not the wallet's fault. |
| Back off by the count of refusals | It catches the payroll, and misses 128 KiB transactions. |
| A bucket of bytes for each sender | The payout wallet needs 20 KB a second, which is 1.7 GB a day, and 10,000 wallets get 10,000 buckets. |
| One bucket for everybody | A flood empties it, and then honest mistakes are turned away. |
| Refill that bucket from everybody's fees | At the reference load, an eighth of a unit for each payment hands a flood 8 GB a day. |
| **A debt for each sender, cleared by its own payments, and by one slow rate that all share** | Chosen. What separates the payout wallet from a flood is that it pays. |

The options were argued. The chosen rule is played for whole days in its unit tests, whose figures are in [the manual](../docs/admission.md#refused-transactions).

## What the first sketches missed

- **What is open counts too.** A refusal is known late, and for a nonce gap only after 30 s. So the allowance covers open transactions and debts together, and a refusal turns from one into the other
  when it is final. That also makes rebuilt blocks a non-issue. With no debt, the rule is the old quota.
- **One batch is checked at once,** before any of it is in the log. So a node also counts what it has let in and not yet read back. Small transactions from senders with no debt skip that, which keeps it off the usual path.
- **Copies.** The log takes any number of copies of a transaction that race each other, and they get no refusal. Each is charged as it arrives.
- **Credit from the pending nonce** would count transactions that only wait, and may all be refused. It comes from the sealed nonce.
- **A shared rate locks people out.** With 10,000 debtors, one unit takes almost four hours. So a transfer that cannot be refused is always taken, and what a sender has paid since its last refusal is always room.
- **A first strike.** 10,000 fresh wallets have 320 GB of allowance between them. Once four wallets' worth is refused, the allowance is what a sender has earned, which its nonce records without any new state.

## What is left

A fresh wallet looks the same whether it is honest or not, so each keeps 32 KiB even in a flood, and 10,000 of them store up to eight times what one does on their first day. In such a flood a wallet with no history
can have only 64 payments open in its first block, and cannot send a transaction of over 32 KiB until it has paid for some. A restart forgets the debts from before the node's checkpoint.

## Harrowgate's live state

`bankOpen` lets each of 40 banks keep a million allocations, and it is hashed into block 0. An equal share of what fits would be 39,000, but the reference load's largest bank has 47,000 of 200,000.
A common pool goes to whoever floods first. So a bank may grow while it has less than is free, as a switch shares its buffer between ports: it needs no list of banks, and never gives out the last of the room.
The check is in front of Raft and after the look for a first result, so it is a setting and no rule, and a resend still gets its answer.
