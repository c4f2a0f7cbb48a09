//! Reading legs from the gateway's events, and foreseeing them from a call to it.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Log};
use alloy_sol_types::{SolCall, SolEvent};
use kestrel_protocol::gateway::{self, Deposit, Withdrawal, claimCall, withdrawCall};
use kestrel_protocol::{Amount, Leg, LegKind, TxLegs};

use crate::Tx;

impl Tx {
    /// The leg that a direct call to the gateway will make if it succeeds. Legs that contracts make
    /// show only in execution.
    pub fn foreseen_legs(&self, chain_id: u64) -> Option<TxLegs> {
        let leg = asked_for(chain_id, self.sender, &self.envelope()?)?;
        let fits = leg.recipient.len() <= gateway::MAX_RECIPIENT_BYTES;
        fits.then(|| TxLegs { tx: self.hash, position: self.position, legs: vec![leg] })
    }
}

/// The leg that a direct call to the gateway asks for, whether or not the gateway would make it.
pub fn asked_for(chain_id: u64, sender: Address, tx: &TxEnvelope) -> Option<Leg> {
    tx.to().filter(|to| *to == gateway::ADDRESS)?;
    if let Ok(withdraw) = withdrawCall::abi_decode(tx.input()) {
        let withdrawCall { reference_, allocation, recipient } = withdraw;
        let id = gateway::withdrawal_id(chain_id, sender, reference_);
        let amount = tx.value().saturating_to();
        return Some(Leg { kind: LegKind::Withdrawal, id, sender, allocation, recipient, amount });
    }
    let claimCall { deposit: id, amount } = claimCall::abi_decode(tx.input()).ok()?;
    Some(deposit(id, sender, amount.saturating_to()))
}

/// The legs that a transaction's logs record, in order. A reverted call leaves no logs, so no legs.
pub fn from_logs(logs: &[Log]) -> Vec<Leg> {
    logs.iter().filter(|log| log.address == gateway::ADDRESS).map(from_log).collect()
}

/// The gateway's code never changes, and it emits only these two events, with amounts that fit.
fn from_log(log: &Log) -> Leg {
    if log.topics().first() == Some(&Withdrawal::SIGNATURE_HASH) {
        let Withdrawal { id, sender, allocation, recipient, amount } =
            Withdrawal::decode_log_data(log).expect("the gateway's own event");
        Leg { kind: LegKind::Withdrawal, id, sender, allocation, recipient, amount: amount.to() }
    } else {
        let Deposit { id, wallet, amount } =
            Deposit::decode_log_data(log).expect("the gateway's own event");
        deposit(id, wallet, amount.to())
    }
}

fn deposit(id: B256, sender: Address, amount: Amount) -> Leg {
    let (allocation, recipient) = Default::default();
    Leg { kind: LegKind::Deposit, id, sender, allocation, recipient, amount }
}
