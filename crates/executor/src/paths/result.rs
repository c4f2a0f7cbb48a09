//! What a call does that has come to a path's end.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Log, U256};
use kestrel_rules::meter::Work;
use kestrel_rules::{BlockEnv, evm, repeats};
use revm::interpreter::InitialAndFloorGas;

use super::program::Path;
use crate::cells::Value;
use crate::coin::{Coin, access_list, work_of_list};
use crate::layer::Slot;
use crate::overlay::Access;
use crate::run::Ran;

/// What a call's own bytes add to its path's gas and work, and its limit of gas.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    initial_gas: u32,
    floor_gas: u32,
    gas_limit: u32,
    work_of_list: u32,
}

impl Allowance {
    /// `None` if its access list does not let it take `path`.
    #[inline]
    pub fn of(path: &Path, tx: &TxEnvelope) -> Option<Self> {
        // Such an account would be warm, and so might its slots.
        if access_list(tx).iter().any(|item| path.contracts.contains(&item.address)) {
            return None;
        }
        let initial = evm::initial_gas(tx);
        Some(Self {
            initial_gas: initial.initial_total_gas().try_into().ok()?,
            floor_gas: initial.floor_gas().try_into().ok()?,
            gas_limit: tx.gas_limit().try_into().ok()?,
            work_of_list: work_of_list(tx)?.try_into().ok()?,
        })
    }
}

impl Path {
    #[inline]
    pub fn logs(&self, registers: &[U256]) -> Vec<Log> {
        let logs = self.logs.iter().map(|log| {
            let topics = log.topics.iter().map(|topic| B256::from(*topic.get(registers)));
            Log::new_unchecked(log.address, topics.collect(), log.data.to_vec(registers).into())
        });
        logs.collect()
    }

    /// As [`Coin::settle`]. `None` too if the call has too little gas.
    #[inline(always)]
    pub fn settle(
        &self,
        env: &BlockEnv,
        (sender, coin, allowance): (Address, &Coin, Allowance),
        (registers, logs): (&[U256], Vec<Log>),
        accounts: &mut [Value; 2],
    ) -> Option<Ran> {
        let Allowance { initial_gas, floor_gas, gas_limit, work_of_list } = allowance;
        (u64::from(initial_gas) + self.gas.needed <= gas_limit.into()).then_some(())?;
        let initial = InitialAndFloorGas::new(initial_gas.into(), floor_gas.into());
        let gas_used = evm::gas_used(initial, self.gas.spent, self.gas.refund);
        let mut executed = self.first.again(gas_used, logs);
        executed.work += Work::from(work_of_list);
        executed.payouts = repeats::payout(sender, *self.payout.get(registers));
        let parties = [sender, self.contracts[0]];
        coin.settle(env, (parties, accounts), self.payout.get(registers).try_into().ok()?, executed)
    }

    /// What it is to write to each of its slots.
    #[inline]
    pub fn writes(&self, registers: &[U256]) -> impl Iterator<Item = Option<U256>> {
        self.slots.iter().map(|slot| slot.written.as_ref().map(|value| *value.get(registers)))
    }

    /// Appends what the call has read and is to write.
    pub fn list_slots(&self, registers: &[U256], all: &mut Vec<Access<Slot>>) {
        all.extend(self.slots.iter().zip(self.writes(registers)).map(|(slot, written)| Access {
            key: (slot.address, *slot.key.get(registers)).into(),
            found: registers[usize::from(slot.found)],
            written,
        }));
    }
}
