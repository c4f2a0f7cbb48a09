//! The coin that a transaction moves when it runs without the EVM, and payments, which do no more.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256};
use kestrel_rules::meter::{self, Work};
use kestrel_rules::{AccountView, BlockEnv, Executed, evm, validate};

use crate::overlay::Access;

/// An access list may carry a payment's ID and a time of acceptance. This is room for a few more.
const MOST_LISTED: Work = 16;

/// The work of its access list. `None` if that is long, or it has an authorization, and so needs the EVM.
pub(crate) fn work_of_list(tx: &TxEnvelope) -> Option<Work> {
    tx.authorization_list().is_none().then_some(())?;
    let listed: Work = access_list(tx).iter().map(|item| 1 + item.storage_keys.len() as Work).sum();
    (listed <= MOST_LISTED).then_some(listed * meter::LISTED)
}

pub(crate) fn access_list(tx: &TxEnvelope) -> &[AccessListItem] {
    tx.access_list().map_or(&[], |list| list)
}

/// None of it depends on the state.
#[derive(Clone, Copy)]
pub(crate) struct Coin {
    /// The sender and the recipient.
    parties: [Address; 2],
    max_cost: U256,
    /// The fee and the value.
    spent: U256,
    value: U256,
    /// From the recipient to the sender, once the value has arrived.
    payout: U256,
}

impl Coin {
    pub fn new(
        env: &BlockEnv,
        parties: [Address; 2],
        tx: &TxEnvelope,
        gas_used: u64,
        payout: U256,
    ) -> Self {
        let fee = U256::from(tx.effective_gas_price(Some(env.base_fee()))) * U256::from(gas_used);
        let value = tx.value();
        Self {
            parties,
            max_cost: validate::max_cost(tx),
            spent: fee.saturating_add(value),
            value,
            payout,
        }
    }

    pub fn record(&self, executed: &mut Executed) {
        let [sender, recipient] = self.parties;
        executed.record_balance(sender, self.spent, self.payout);
        executed.record_balance(recipient, self.payout, self.value);
    }

    /// Notes the writes to the first two `accounts`, which are the sender and the recipient. `None`, and
    /// no write, if either lacks the funds, or the sender is not an ordinary wallet.
    #[inline]
    pub fn settle(&self, accounts: &mut [Access<Address>]) -> Option<()> {
        let [sender, recipient, ..] = accounts else { return None };
        ([sender.key.key, recipient.key.key] == self.parties).then_some(())?;
        let (mut payer, mut payee) = (sender.found, recipient.found);
        // One with no coin at all would be a new account, which is more work.
        (payer.balance >= self.max_cost && !payer.balance.is_zero() && !payer.has_code())
            .then_some(())?;
        payer.nonce += 1;
        payer.balance = (payer.balance - self.spent).checked_add(self.payout)?;
        payee.balance = payee.balance.checked_add(self.value)?.checked_sub(self.payout)?;
        sender.written = Some(payer);
        recipient.written = (self.value != self.payout).then_some(payee);
        Some(())
    }
}

/// The recipient, if `tx` is a payment provided that this has no code.
pub(crate) fn payee(sender: Address, tx: &TxEnvelope) -> Option<Address> {
    // Every precompile's address is below 2^16.
    let is_plain = tx.input().is_empty() && work_of_list(tx).is_some();
    tx.to().filter(|to| is_plain && *to != sender && to[..18] != [0; 18])
}

/// All that a payment's result takes from the state. `None` if the payee has code.
#[inline]
pub(crate) fn is_payee_new(payee: &AccountView) -> Option<bool> {
    (!payee.has_code()).then(|| payee.nonce == 0 && payee.balance.is_zero())
}

pub(crate) fn payment(
    env: &BlockEnv,
    [sender, payee]: [Address; 2],
    tx: &TxEnvelope,
    is_payee_new: bool,
) -> (Executed, Coin) {
    let mut executed = Executed::payment(payee, tx.value(), is_payee_new && !tx.value().is_zero());
    if let Some(work @ 1..) = work_of_list(tx) {
        executed.gas_used = evm::gas_used(evm::initial_gas(tx), 0, 0);
        executed.work += work;
    }
    let coin = Coin::new(env, [sender, payee], tx, executed.gas_used, U256::ZERO);
    coin.record(&mut executed);
    (executed, coin)
}
