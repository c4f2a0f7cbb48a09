//! What stock wallets and readers were told agrees with the chain, and is never out of date.

use std::ops::RangeInclusive;

use alloy_primitives::map::HashMap;
use kestrel_protocol::Amount;

use super::{
    Promise::{P3, P4, P8},
    balances::Balances,
    findings::Findings,
    outcomes::receipt_of,
};
use crate::history::{Fate, Filled, Found, Heads, History, Payment, Read, Time, TxId, WalletId};

/// When the generator heard of a transaction's outcome.
fn ended_at(history: &History, fate: Fate) -> Option<Time> {
    match fate {
        Fate::Finalized { block, .. } | Fate::Refused { block, .. } => {
            Some(history.blocks[block as usize].seen)
        }
        Fate::NotAccepted(_) | Fate::Open => None,
    }
}

/// The most blocks of the run that Harrowgate can have committed by then.
fn most_blocks(history: &History, heads: &Heads, at: Time) -> usize {
    let committed = heads.most_at(at).saturating_sub(history.opening.number);
    committed.min(history.blocks.len() as u64) as usize
}

pub fn receipts_are_true(history: &History, fates: &[Fate], found: &mut Findings) {
    let heads = Heads::of(history);
    let mut check = |tx: TxId, (asked, answered): (Option<Time>, Time), receipt| {
        let (fate, which) = (fates[tx as usize], || history.tx(tx).hash.to_string());
        let Some(receipt) = receipt else {
            let is_late = asked.zip(ended_at(history, fate)).is_some_and(|(asked, at)| at < asked);
            return found.require(!is_late, P3, "a final receipt is never null again", which);
        };
        let agrees = Some(receipt) == receipt_of(history, tx, fate);
        found.require(agrees, P4, "a receipt agrees with the outcome", which);
        let head = history.opening.number + most_blocks(history, &heads, answered) as u64;
        let rule = "a receipt is given only after Harrowgate has committed its block";
        found.require(receipt.block_number <= head, P3, rule, which);
    };
    for payment in &history.stock_payments {
        check(payment.tx, (payment.last_null, Time::MAX), None);
        payment.receipt.inspect(|&(at, receipt)| check(payment.tx, (None, at), Some(receipt)));
    }
    for Read { asked, answered, is_stale, found, .. } in &history.reads {
        if let Found::Receipt(tx, receipt) = *found {
            check(tx, ((!is_stale).then_some(*asked), *answered), receipt);
        }
    }
    let rule = (P4, "a stock wallet gets its receipt");
    let waiting = history.stock_payments_begun.saturating_sub(history.stock_payments.len());
    found.require_in_the_end(history, waiting == 0, rule, || {
        format!("{waiting} were still waiting")
    });
}

/// A balance is that after some block between the last that had been seen and the last committed.
pub fn balances_are_true(history: &History, _: &[Fate], found: &mut Findings) {
    let heads = Heads::of(history);
    let mut reads: Vec<(RangeInclusive<usize>, WalletId, Amount)> = Vec::new();
    for read in &history.reads {
        let Found::Balance(wallet, amount) = read.found else { continue };
        let seen = history.blocks.partition_point(|block| block.seen < read.asked);
        let least = if read.is_stale { 0 } else { seen };
        reads.push((least..=most_blocks(history, &heads, read.answered), wallet, amount));
    }
    if reads.is_empty() {
        return;
    }
    reads.sort_unstable_by_key(|(blocks, ..)| *blocks.start());
    let (mut due, mut open) = (reads.into_iter().peekable(), Vec::new());
    let mut balances = Balances::opening(history);
    for applied in 0..=history.blocks.len() {
        open.extend(std::iter::from_fn(|| due.next_if(|(blocks, ..)| *blocks.start() == applied)));
        open.retain(|(blocks, wallet, amount)| {
            let is_true = balances.wallets[*wallet as usize].native == *amount;
            let rule = "a balance that is read is that of a current block";
            found.require(is_true || applied < *blocks.end(), P8, rule, || {
                format!(
                    "wallet {wallet} had {amount} after none of the run's first {blocks:?} blocks"
                )
            });
            !is_true && applied < *blocks.end()
        });
        let included = history.blocks.get(applied).into_iter().flat_map(|block| block.ours());
        included.for_each(|(tx, inclusion)| balances.apply(history, tx, inclusion));
    }
}

pub fn fills_are_usable(history: &History, fates: &[Fate], found: &mut Findings) {
    if history.stock_payments.is_empty() {
        return;
    }
    let (counted, sent) = (counted_from(history), sent_from(history));
    for payment in &history.stock_payments {
        let Some(Filled { asked, nonce, gas }) = payment.filled else { continue };
        let tx = history.tx(payment.tx);
        let which = || format!("{} was filled with nonce {nonce} and gas {gas}", tx.hash);
        let opening = history.nonces[tx.sender as usize];
        let earlier = counted.get(&tx.sender).map_or(0, |it| it.partition_point(|at| *at < asked));
        let rule = "a filled nonce counts the sender's accepted transactions, and no others";
        let fits = (opening + earlier as u64..=sent[&tx.sender]).contains(&nonce);
        found.require(fits, P4, rule, which);
        if let (Payment::Native { .. } | Payment::Token { .. }, Fate::Finalized { gas_used, .. }) =
            (tx.payment, fates[payment.tx as usize])
        {
            found.require(gas >= gas_used.into(), P4, "a filled gas limit is enough", which);
        }
    }
}

/// For each sender, and each of its nonces in turn, from when the pending nonce must be past it. A leg
/// may be refused for a while, and all that follows it, so it counts only once it is final.
fn counted_from(history: &History) -> HashMap<WalletId, Vec<Time>> {
    let mut times: HashMap<WalletId, Vec<Time>> = HashMap::default();
    for block in &history.blocks {
        for tx in block.ours().map(|(tx, _)| history.tx(tx)) {
            let is_plain = matches!(
                tx.payment,
                Payment::Native { .. } | Payment::Token { .. } | Payment::UnknownToken { .. }
            );
            let accepted = tx.accepted_at().filter(|_| is_plain && tx.refusing.is_none());
            let (own, earlier) =
                (accepted.unwrap_or(Time::MAX), times.entry(tx.sender).or_default());
            earlier.push(own.min(block.seen).max(earlier.last().copied().unwrap_or(Time::MIN)));
        }
    }
    times
}

/// For each sender, the nonce after the highest that it ever signed.
fn sent_from(history: &History) -> HashMap<WalletId, u64> {
    let mut nonces: HashMap<WalletId, u64> = HashMap::default();
    for tx in &history.txs {
        let next = nonces.entry(tx.sender).or_default();
        *next = (tx.nonce + 1).max(*next);
    }
    nonces
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        check::tests::{BAD_LEG, FIRST_LEG, NATIVE, at, check, honest},
        history::StockPayment,
    };

    /// Wallet 0 pays, and others read its balance and a receipt before and after block 1.
    fn with_stock_clients() -> History {
        let mut history = honest();
        let fates = history.fates();
        let receipt = |tx: TxId| receipt_of(&history, tx, fates[tx as usize]);
        let read = |ms, found| Read {
            scheduled: at(ms),
            asked: at(ms),
            answered: at(ms + 1),
            is_stale: false,
            found,
        };
        let reads = vec![
            read(10, Found::Balance(0, history.opening.wallets[0].native)),
            read(2_500, Found::Balance(0, history.closing.wallets[0].native)),
            read(500, Found::Receipt(NATIVE, None)),
            read(2_500, Found::Receipt(BAD_LEG, receipt(BAD_LEG))),
        ];
        let payment = StockPayment {
            filled: Some(Filled { asked: at(115), nonce: 1, gas: 21_000 }),
            last_null: Some(at(500)),
            receipt: receipt(NATIVE).map(|it| (at(1_001), it)),
            ..StockPayment::new(NATIVE)
        };
        (history.reads, history.stock_payments) = (reads, vec![payment]);
        history.stock_payments_begun = 1;
        history
    }

    #[test]
    fn each_wrong_or_old_answer_to_a_stock_client_is_caught() {
        assert!(check(&with_stock_clients()).is_empty());
        type Lie = fn(&mut History);
        let lies: [(&str, Lie); 10] = [
            ("current block", |h| h.reads[1].found = h.reads[0].found),
            ("current block", |h| h.reads[0].found = h.reads[1].found),
            ("never null", |h| h.reads[3].found = Found::Receipt(BAD_LEG, None)),
            ("never null", |h| h.stock_payments[0].last_null = Some(at(1_500))),
            ("only after", |h| h.reads[3].answered = at(10)),
            ("agrees", |h| h.stock_payments[0].tx = BAD_LEG),
            ("gets its receipt", |h| h.stock_payments_begun += 1),
            ("filled nonce", |h| h.stock_payments[0].filled.as_mut().unwrap().nonce = 0),
            ("filled nonce", |h| h.stock_payments[0].filled.as_mut().unwrap().nonce = 9),
            ("gas limit", |h| h.stock_payments[0].filled.as_mut().unwrap().gas -= 1),
        ];
        for (index, (rule, lie)) in lies.into_iter().enumerate() {
            let mut history = with_stock_clients();
            lie(&mut history);
            assert!(check(&history).iter().any(|it| it.rule.contains(rule)), "lie {index}");
        }
    }

    #[test]
    fn a_stale_answer_may_be_old_and_a_fill_need_not_count_a_leg_in_flight() {
        let mut history = with_stock_clients();
        (history.reads[1].found, history.reads[1].is_stale) = (history.reads[0].found, true);
        let after_the_leg = history.tx(FIRST_LEG).accepted_at().unwrap().ms() + 1;
        history.stock_payments[0].filled.as_mut().unwrap().asked = at(after_the_leg);
        assert!(check(&history).is_empty());
    }
}
