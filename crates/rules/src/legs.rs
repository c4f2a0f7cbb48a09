//! Reading legs from the gateway's events, and foreseeing them from a call to it.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Log};
use alloy_sol_types::{SolCall, SolEvent};
use kestrel_protocol::gateway::{
    self, Deposit, DepositSponsor, Withdrawal, WithdrawalDetails, claimCall, claimForCall,
    withdrawCall, withdrawForCall,
};
use kestrel_protocol::{Amount, Leg, LegKind, PaymentDetails};

/// The leg that a direct call to the gateway asks for, whether or not the gateway would make it.
pub fn asked_for(chain_id: u64, sender: Address, tx: &TxEnvelope) -> Option<Leg> {
    tx.to().filter(|to| *to == gateway::ADDRESS)?;
    let withdraw = |reference, allocation, recipient| {
        let id = gateway::withdrawal_id(chain_id, sender, reference);
        withdrawal(id, sender, allocation, recipient, tx.value().saturating_to())
    };
    let input = tx.input();
    if let Ok(call) = withdrawCall::abi_decode(input) {
        Some(withdraw(call.reference_, call.allocation, call.recipient))
    } else if let Ok(call) = withdrawForCall::abi_decode(input) {
        let details = details(call.paymentReference, call.beneficiary);
        Some(Leg { details, ..withdraw(call.reference_, call.allocation, call.recipient) })
    } else if let Ok(call) = claimCall::abi_decode(input) {
        Some(deposit(call.deposit, sender, call.amount.saturating_to()))
    } else {
        let call = claimForCall::abi_decode(input).ok()?;
        Some(deposit(call.deposit, call.wallet, call.amount.saturating_to()))
    }
}

/// The legs that a transaction's logs record, in order. A reverted call leaves no logs, so no legs.
/// The gateway's amounts always fit, and its details directly follow their withdrawal.
pub fn from_logs(logs: &[Log]) -> Vec<Leg> {
    let mut legs = Vec::<Leg>::new();
    for log in of_gateway(logs) {
        if let Some(Withdrawal { id, sender, allocation, recipient, amount }) = event(log) {
            legs.push(withdrawal(id, sender, allocation, recipient, amount.to()));
        } else if let Some(Deposit { id, wallet, amount }) = event(log) {
            legs.push(deposit(id, wallet, amount.to()));
        } else if let Some(WithdrawalDetails { paymentReference, beneficiary, .. }) = event(log) {
            legs.last_mut().expect("its withdrawal").details =
                details(paymentReference, beneficiary);
        }
    }
    legs
}

/// The address that called the gateway for each of the legs in `logs`.
pub fn callers(logs: &[Log]) -> Vec<Address> {
    let mut callers = Vec::new();
    for log in of_gateway(logs) {
        if let Some(Withdrawal { sender, .. }) = event(log) {
            callers.push(sender);
        } else if let Some(Deposit { wallet, .. }) = event(log) {
            callers.push(wallet);
        } else if let Some(DepositSponsor { sponsor, .. }) = event(log) {
            *callers.last_mut().expect("its deposit") = sponsor;
        }
    }
    callers
}

fn of_gateway(logs: &[Log]) -> impl Iterator<Item = &Log> {
    logs.iter().filter(|log| log.address == gateway::ADDRESS)
}

fn event<E: SolEvent>(log: &Log) -> Option<E> {
    let is_this_kind = log.topics().first() == Some(&E::SIGNATURE_HASH);
    is_this_kind.then(|| E::decode_log_data(log).expect("the gateway's own event"))
}

fn withdrawal(
    id: B256,
    sender: Address,
    allocation: B256,
    recipient: String,
    amount: Amount,
) -> Leg {
    Leg { kind: LegKind::Withdrawal, id, sender, allocation, recipient, amount, details: None }
}

fn deposit(id: B256, sender: Address, amount: Amount) -> Leg {
    let (allocation, recipient, details) = Default::default();
    Leg { kind: LegKind::Deposit, id, sender, allocation, recipient, amount, details }
}

fn details(reference: String, beneficiary: String) -> Option<Box<PaymentDetails>> {
    Some(Box::new(PaymentDetails { reference, beneficiary }))
}
