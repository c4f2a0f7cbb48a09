//! Reading legs from the gateway's events.

use alloy_primitives::{B256, Log};
use alloy_sol_types::SolEvent;
use kestrel_protocol::gateway::{self, Deposit, Withdrawal};
use kestrel_protocol::{Leg, LegKind};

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
        Leg {
            kind: LegKind::Deposit,
            id,
            sender: wallet,
            allocation: B256::ZERO,
            recipient: String::new(),
            amount: amount.to(),
        }
    }
}
