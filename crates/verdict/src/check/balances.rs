//! P8: every balance on both ledgers equals its opening plus what this run's payments moved.

use std::collections::BTreeMap;

use alloy_primitives::U256;
use kestrel_protocol::{Amount, genesis::TOTAL_SUPPLY};

use super::{Promise::P8, findings::Findings};
use crate::history::{
    AppCall, BankId, Fate, History, Inclusion, PAYEES, Payment, TxId, UNKNOWN_TOKEN_GRANT,
    WalletBalance,
};

const TRANSFER_GAS: u32 = 21_000;

/// Sums wrap, so that a wrong answer gives a mismatch and never a panic.
fn transfer(from: &mut Amount, to: &mut Amount, amount: Amount) {
    *from = from.wrapping_sub(amount);
    *to = to.wrapping_add(amount);
}

fn same(found: &mut Findings, rule: &'static str, held: Amount, expected: Amount) {
    found.require(held == expected, P8, rule, || format!("{held}, not {expected}"));
}

/// What Kestrel's accounts must hold, as the run's transactions are applied in order.
pub struct Balances {
    pub wallets: Vec<WalletBalance>,
    operator: Amount,
}

impl Balances {
    pub fn opening(history: &History) -> Self {
        let opening = &history.opening;
        Self { wallets: opening.wallets.clone(), operator: opening.operator }
    }

    pub fn apply(&mut self, history: &History, id: TxId, inclusion: &Inclusion) {
        let (Self { wallets, operator }, tx) = (self, history.tx(id));
        let from = &mut wallets[tx.sender as usize];
        let fee = Amount::from(inclusion.gas_used) * history.setting.price(tx);
        transfer(&mut from.native, operator, fee);
        let (amount, mut moving) = (history.setting.transfer_amount(id), 0);
        match tx.payment {
            Payment::Native { to } => {
                transfer(&mut from.native, &mut moving, amount);
                transfer(&mut moving, &mut wallets[to as usize].native, amount);
            }
            Payment::Token { to } => {
                transfer(&mut from.token, &mut moving, amount);
                transfer(&mut moving, &mut wallets[to as usize].token, amount);
            }
            Payment::Leg { bad, .. } => {
                transfer(&mut from.native, &mut moving, Payment::leg_amount(bad));
            }
            Payment::Call(AppCall::Swap { .. }) => transfer(&mut from.native, &mut moving, amount),
            Payment::Call(AppCall::Payout { first }) => {
                transfer(&mut from.native, &mut moving, amount * Amount::from(PAYEES));
                for payee in history.payees(first) {
                    transfer(&mut moving, &mut wallets[payee].native, amount);
                }
            }
            Payment::Call(AppCall::Mint | AppCall::Signature)
            | Payment::Burst { .. }
            | Payment::UnknownToken { .. }
            | Payment::Deployment => {}
        }
    }
}

pub fn of_wallets(history: &History, _: &[Fate], found: &mut Findings) {
    let closing = &history.closing;
    let mut balances = Balances::opening(history);
    for (id, inclusion) in history.blocks.iter().flat_map(|block| block.ours()) {
        let tx = history.tx(id);
        let which = || tx.hash.to_string();
        let may_revert = history.burst_of(tx).is_some();
        found.require(
            !inclusion.reverted || may_revert,
            P8,
            "a funded payment does not revert",
            which,
        );

        let is_native = matches!(tx.payment, Payment::Native { .. });
        let rule = "a native transfer uses 21,000 gas";
        found.require(!is_native || inclusion.gas_used == TRANSFER_GAS, P8, rule, which);
        balances.apply(history, id, inclusion);
    }

    let Balances { wallets, operator } = balances;
    let all = 0..if history.read_wallets.is_some() { 0 } else { wallets.len() };
    for index in all.chain(history.read_wallets.iter().flatten().copied()) {
        let (held, expected) = (closing.wallets.get(index), &wallets[index]);
        found.require(held == Some(expected), P8, "each wallet's balances reconcile", || {
            format!("wallet {index} has {held:?}, not {expected:?}")
        });
    }
    // Other senders' gas prices are not known.
    if history
        .blocks
        .iter()
        .all(|block| block.ours().count() == block.included.len() + block.unlisted)
    {
        same(found, "the operator receives every fee", closing.operator, operator);
    }
}

/// Each leg moves its amount into the gateway on Kestrel, and out of the backing account on Harrowgate.
pub fn of_the_backing(history: &History, fates: &[Fate], found: &mut Findings) {
    let (opening, closing) = (&history.opening, &history.closing);
    let own = settled_legs(history, fates).map(|(_, amount)| amount);
    let moved = own.fold(history.withdrawn_by_others(), Amount::wrapping_add);
    let (gateway, backing) =
        (opening.gateway.wrapping_add(moved), opening.backing.wrapping_sub(moved));
    same(found, "the gateway's balance reconciles", closing.gateway, gateway);
    same(found, "the backing account reconciles", closing.backing, backing);
    for books in [opening, closing] {
        let circulating = TOTAL_SUPPLY.wrapping_sub(books.gateway);
        same(found, "the backing account equals the cash on Kestrel", books.backing, circulating);
    }
}

pub fn of_the_unknown_token(history: &History, fates: &[Fate], found: &mut Findings) {
    let mut balances = BTreeMap::new();
    for (id, (tx, fate)) in (0..).zip(history.txs.iter().zip(fates)) {
        let Payment::UnknownToken { to } = tx.payment else { continue };
        let is_made = matches!(fate, Fate::Finalized { .. });
        let amount = if is_made { history.setting.transfer_amount(id) } else { 0 };
        *balances.entry(tx.sender).or_insert(UNKNOWN_TOKEN_GRANT) -= amount;
        *balances.entry(to).or_insert(UNKNOWN_TOKEN_GRANT) += amount;
    }
    for (wallet, expected) in balances {
        let held = history.unknown_token_balances.get(&wallet);
        let rule = "each wallet's balance of the unknown token reconciles";
        found.require(held == Some(&U256::from(expected)), P8, rule, || {
            format!("wallet {wallet} has {held:?}, not {expected}")
        });
    }
}

/// The recipient and the amount of each of this run's.
fn settled_legs(history: &History, fates: &[Fate]) -> impl Iterator<Item = (BankId, Amount)> {
    history.txs.iter().zip(fates).filter_map(|(tx, fate)| match (tx.payment, fate) {
        (Payment::Leg { allocation, bad, .. }, Fate::Finalized { .. }) => {
            Some((history.allocations[allocation as usize].recipient, Payment::leg_amount(bad)))
        }
        _ => None,
    })
}

/// A bank's total changes only when a leg pays it: the backing account repays the owner.
pub fn of_banks(history: &History, fates: &[Fate], found: &mut Findings) {
    let mut totals = Vec::from_iter(history.opening.banks.iter().map(|(_, it)| it.total()));
    for (recipient, amount) in settled_legs(history, fates) {
        transfer(&mut 0, &mut totals[usize::from(recipient)], amount);
    }
    for (bank, name) in history.setting.banks.iter().enumerate() {
        let ((_, held), total) = (history.closing.banks[bank], totals[bank]);
        found.require(held.total() == total, P8, "each bank's cash reconciles", || {
            format!("{name} has {}, not {total}", held.total())
        });
    }
}

pub fn of_statements(history: &History, _: &[Fate], found: &mut Findings) {
    let (opening, closing) = (&history.opening, &history.closing);
    for (bank, name) in history.setting.banks.iter().enumerate() {
        let (read_from, held) = closing.banks[bank];
        // Allocations go on expiring, so the closing balance may match any line from its own on.
        let mut line = opening.banks[bank];
        let mut matched = line.0 >= read_from && line.1 == held;
        for update in &history.statements[bank] {
            found.require(update.follows(line.0), P8, "a statement has no gaps", || {
                format!("{name}: line {} after {}", update.seq, line.0)
            });
            line = (update.seq, update.balance);
            matched |= line.0 >= read_from && line.1 == held;
        }
        found.require(matched, P8, "a bank's balance is that of its statement", || {
            format!("{name} has {held:?}, and its statement ends with {:?}", line.1)
        });
    }
}
