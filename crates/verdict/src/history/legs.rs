//! The legs that transactions were signed to make, and those that they must have made.

use alloy_primitives::{B256, U256, keccak256, map::HashMap};
use alloy_sol_types::SolValue;
use kestrel_protocol::{Leg, LegKind, gateway, payout};

use super::{AllocationId, History, Payment, Route, TxId};

/// The leg of a finalized transaction.
pub struct MadeLeg {
    pub tx: TxId,
    /// What the gateway was given as `ref`.
    pub reference: B256,
    pub leg: Leg,
}

/// The gateway's table of recent IDs, as far as this run filled it.
#[derive(Default)]
pub struct RecentIds(HashMap<U256, B256>);

impl RecentIds {
    pub fn insert(&mut self, id: B256) {
        self.0.insert(gateway::recent_id_slot(id), id);
    }

    pub fn contains(&self, id: B256) -> bool {
        self.0.get(&gateway::recent_id_slot(id)) == Some(&id)
    }
}

impl History {
    /// Harrowgate's ID for an allocation, or one that it does not have; and its recipient.
    pub fn allocation_terms(&self, allocation: AllocationId, tx: TxId) -> (B256, String) {
        let allocation = &self.allocations[allocation as usize];
        let recipient = self.setting.banks[usize::from(allocation.recipient)].clone();
        (allocation.id.unwrap_or(self.setting.reference(tx)), recipient)
    }

    /// The ID of the payout contract's withdrawal with this reference.
    pub fn payout_id(&self, reference: B256) -> B256 {
        gateway::withdrawal_id(self.setting.chain_id, payout::ADDRESS, reference)
    }

    /// Each block's legs, in order. It follows the payout contract's counter by itself, so that no
    /// ID is taken on the chain's word.
    pub fn made_legs(&self) -> impl Iterator<Item = Vec<MadeLeg>> {
        let mut payouts = self.opening.payouts;
        self.blocks.iter().map(move |block| {
            let txs = block.ours().filter(|(_, inclusion)| !inclusion.reverted);
            txs.filter_map(|(tx, _)| self.made_leg(tx, block.number, &mut payouts)).collect()
        })
    }

    fn made_leg(&self, tx: TxId, number: u64, payouts: &mut u64) -> Option<MadeLeg> {
        let Payment::Leg { allocation, bad, route } = self.tx(tx).payment else { return None };
        let (wallet, own) = (self.wallets[self.tx(tx).sender as usize], self.setting.reference(tx));
        let (sender, reference) = match route {
            Route::Direct => (wallet, own),
            Route::Counter => (payout::ADDRESS, U256::from(*payouts).into()),
            Route::BlockNumber => {
                (payout::ADDRESS, keccak256((U256::from(number), wallet, own).abi_encode()))
            }
        };
        *payouts += u64::from(route != Route::Direct);
        let (allocation, recipient) = self.allocation_terms(allocation, tx);
        let leg = Leg {
            kind: LegKind::Withdrawal,
            id: gateway::withdrawal_id(self.setting.chain_id, sender, reference),
            amount: Payment::leg_amount(bad),
            details: None,
            sender,
            allocation,
            recipient,
        };
        Some(MadeLeg { tx, reference, leg })
    }
}
