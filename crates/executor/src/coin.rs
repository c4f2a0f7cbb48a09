//! The coin that a transaction moves when it runs without the EVM, and payments, which do no more.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::Address;
use kestrel_rules::meter::{self, Work};
use kestrel_rules::words::{checked_add, checked_sub, is_less, word};
use kestrel_rules::{BlockEnv, Executed, evm, validate};

use crate::cells::Value;
use crate::run::Ran;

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
    /// It covers the value and any fee, so those cannot overflow.
    max_cost: u128,
    value: u128,
    price: u128,
}

impl Coin {
    /// `None` for amounts that no real transaction has, which are left to the EVM.
    #[inline]
    pub fn of(env: &BlockEnv, tx: &TxEnvelope) -> Option<Self> {
        Some(Self {
            max_cost: validate::max_cost(tx).try_into().ok()?,
            value: tx.value().try_into().ok()?,
            price: tx.effective_gas_price(Some(env.base_fee())),
        })
    }

    /// Completes `executed`, and leaves in `accounts` what becomes of its two `parties`, the sender and the
    /// recipient. The latter pays `payout` back once the value has arrived. `None` if either lacks the
    /// funds, or the sender is not an ordinary wallet.
    #[inline(always)]
    pub fn settle(
        &self,
        env: &BlockEnv,
        ([sender, recipient], accounts): ([Address; 2], &mut [Value; 2]),
        payout: u128,
        mut executed: Executed,
    ) -> Option<Ran> {
        let ([payer, payee], gas) = (accounts, u128::from(executed.gas_used));
        // One with no coin at all would be a new account, which is more work.
        (!is_less(payer.word, word(self.max_cost.max(1))) && payer.code == 0).then_some(())?;
        let (spent, tip) =
            (self.price * gas + self.value, (self.price - u128::from(env.base_fee())) * gas);
        payer.nonce += 1;
        payer.word = checked_add(checked_sub(payer.word, spent)?, payout)?;
        payee.word = checked_sub(checked_add(payee.word, self.value)?, payout)?;
        executed.record_coin(sender, spent, payout);
        executed.record_coin(recipient, payout, self.value);
        executed.record_coin(env.params.operator, 0, tip);
        Some(Ran { executed, tip: word(tip), is_on_evm: false })
    }
}

/// A transaction that is a payment, provided that its recipient has no code.
#[derive(Clone, Copy)]
pub(crate) struct Payment {
    pub to: Address,
    gas_used: u32,
    work_of_list: u32,
}

impl Payment {
    #[inline]
    pub fn of(sender: Address, tx: &TxEnvelope) -> Option<Self> {
        // Every precompile's address is below 2^16.
        let to =
            tx.to().filter(|to| tx.input().is_empty() && *to != sender && to[..18] != [0; 18])?;
        let work_of_list = work_of_list(tx)?.try_into().ok()?;
        let gas_used = match work_of_list {
            0 => evm::TRANSFER_GAS,
            _ => evm::gas_used(evm::initial_gas(tx), 0, 0),
        };
        Some(Self { to, gas_used: gas_used.try_into().ok()?, work_of_list })
    }

    /// As [`Coin::settle`]. `None` too if the payee has code.
    #[inline(always)]
    pub fn settle(
        &self,
        env: &BlockEnv,
        (sender, coin): (Address, &Coin),
        accounts: &mut [Value; 2],
    ) -> Option<Ran> {
        let (payee, value) = (&accounts[1], word(coin.value));
        (payee.code == 0).then_some(())?;
        let creates_account = payee.nonce == 0 && payee.word.is_zero() && coin.value > 0;
        let mut executed = Executed::payment(self.to, value, creates_account);
        executed.gas_used = self.gas_used.into();
        executed.work += Work::from(self.work_of_list);
        coin.settle(env, ([sender, self.to], accounts), 0, executed)
    }
}
