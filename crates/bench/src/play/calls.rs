//! A wallet's calls as JSON, and what their replies mean.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, TxKind, U64, U256, b256, hex};
use alloy_sol_types::SolCall;
use kestrel_protocol::{
    Amount, Reason, apps, gateway,
    payout::{self, RefFrom},
};
use serde::Deserialize;

use crate::{
    client::RpcError,
    history::{
        AdmissionRefusal, Answer, AppCall, Burst, DeadlineHeard, History, PAYEES, Payment, Route,
        Status, Time, TxId, UNIT, WalletId,
    },
    workload::BurstKind,
};

alloy_sol_types::sol! { function transfer(address to, uint256 amount); }

const GATEWAY_GAS: u64 = 100_000;
const PAYOUT_GAS: u64 = 150_000;
const APP_GAS: u64 = 150_000;
/// A wallet's first transfer of it writes two new slots.
const UNKNOWN_TOKEN_GAS: u64 = 100_000;
const DEPLOYMENT_GAS: u64 = 500_000;
const UNKNOWN_TOKEN_CODE: &str = include_str!("../../../../contracts/compiled/UnknownToken.hex");
const PAYEE_GAS: u64 = 11_000;
/// A hash, its signature and the public key. A node takes as long to check it the next time.
const P256_SIGNED: [B256; 5] = [
    b256!("0x07f15cde5b181425db8524becd96263d600c9652c7de5b89fe1a644f8fd0724b"),
    b256!("0x7640617e32ab1669d633b7c1edb758002f6966a33e0bd13f6556b739204d2129"),
    b256!("0x7386b3b9a37c065cc70fe2399e5ca8b2a172c701a3055db8f84f0e7f21062057"),
    b256!("0x26abe153a1c57db42a9c2fe307216c832a4bdede50fe230b7917a22f4fb66d74"),
    b256!("0xfad850bbf9e99fa1a0e395432e1116b9ed7979e7448d03ba28d2c7d5e79db29b"),
];

/// A transaction's receiver, value, gas limit and input.
type Call = (Address, Amount, u64, Bytes);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StatusReply {
    status: Stage,
    block_number: Option<U64>,
    reason: Option<Reason>,
    final_by: Option<U64>,
}

impl StatusReply {
    pub fn deadline(&self, tx: TxId, seen: Time) -> Option<DeadlineHeard> {
        let expired = matches!(self.status, Stage::Expired).then_some(seen);
        let final_by_ms = self.final_by.map(|ms| ms.to());
        (expired.is_some() || final_by_ms.is_some()).then_some(DeadlineHeard {
            tx,
            final_by_ms,
            expired,
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    Accepted,
    Proposed,
    Refusing,
    Unknown,
    Expired,
    Finalized,
    Refused,
}

pub fn read_answer(
    history: &mut History,
    tx: TxId,
    result: Result<Option<B256>, Box<RpcError>>,
) -> Answer {
    let error = match result {
        Ok(hash) if hash == Some(history.tx(tx).hash) => return Answer::Accepted,
        Ok(_) => return Answer::WrongHash,
        Err(error) => error,
    };
    Answer::NotAccepted(match error.reason() {
        _ if error.was_accepted_before() => return Answer::Accepted,
        _ if error.is_shed() => AdmissionRefusal::Overloaded,
        // What other Ethereum nodes say to a resend.
        None if error.message.contains("already") => return Answer::Accepted,
        // No transaction of a run has an `acceptBefore`, so the log has these bytes.
        Some("expired") => return Answer::Accepted,
        Some("nonce_too_low" | "nonce_pending") => AdmissionRefusal::NonceTooLow,
        Some("insufficient_funds") => AdmissionRefusal::InsufficientFunds,
        Some("underpriced") => AdmissionRefusal::Underpriced,
        Some("price_floor") => AdmissionRefusal::PriceFloor,
        reason => {
            history
                .note(&format!("a send was turned away: {}", reason.unwrap_or(&error.message)), 1);
            AdmissionRefusal::Other
        }
    })
}

pub fn read_status(reply: Option<StatusReply>) -> Status {
    let Some(StatusReply { status, block_number, reason, .. }) = reply else {
        return Status::NeverAccepted;
    };
    match status {
        Stage::Accepted | Stage::Proposed | Stage::Refusing | Stage::Unknown | Stage::Expired => {
            Status::Open
        }
        Stage::Finalized => {
            Status::Finalized { block: block_number.unwrap_or_default().saturating_to() }
        }
        Stage::Refused => Status::Refused { reason },
    }
}

pub fn unsigned(history: &History, id: TxId) -> TxEip1559 {
    let (tx, setting) = (history.tx(id), &history.setting);
    let amount = setting.transfer_amount(id);
    let transfer = |to: WalletId| -> Bytes {
        let call = transferCall { to: history.wallets[to as usize], amount: U256::from(amount) };
        call.abi_encode().into()
    };
    let (to, value, gas_limit, input) = match tx.payment {
        Payment::Native { to } => (history.wallets[to as usize], amount, 21_000, Bytes::new()),
        Payment::Token { to } => (setting.token, 0, 60_000, transfer(to)),
        Payment::UnknownToken { to } => (setting.unknown_token, 0, UNKNOWN_TOKEN_GAS, transfer(to)),
        Payment::Deployment => (Address::ZERO, 0, DEPLOYMENT_GAS, deployment(setting.run_id)),
        Payment::Leg { allocation, bad, route } => {
            let terms = history.allocation_terms(allocation, id);
            leg_call(route, setting.reference(id), terms, Payment::leg_amount(bad))
        }
        Payment::Call(call) => app_call(history, call, id),
        Payment::Burst { burst } => burst_call(history, &history.bursts[burst as usize], id),
    };
    TxEip1559 {
        chain_id: setting.chain_id,
        nonce: tx.nonce,
        gas_limit,
        max_fee_per_gas: setting.price(tx),
        max_priority_fee_per_gas: setting.price(tx),
        to: if tx.payment == Payment::Deployment { TxKind::Create } else { to.into() },
        value: U256::from(value),
        access_list: Default::default(),
        input,
    }
}

/// Deploys the unknown token with the run's ID after its code, which gives it a hash that is new.
fn deployment(run_id: u64) -> Bytes {
    // Returns all that follows these 11 bytes.
    const COPIER: [u8; 11] = hex!("600b 38 03 80 600b 5f 39 5f f3");
    let code = hex::decode(UNKNOWN_TOKEN_CODE).expect("the compiler wrote it");
    [&COPIER[..], &code, &run_id.to_be_bytes()].concat().into()
}

fn leg_call(
    route: Route,
    reference_: B256,
    (allocation, recipient): (B256, String),
    amount: Amount,
) -> Call {
    let from = match route {
        Route::Direct => {
            let call = gateway::withdrawCall { reference_, allocation, recipient };
            return (gateway::ADDRESS, amount, GATEWAY_GAS, call.abi_encode().into());
        }
        Route::Counter => RefFrom::Counter,
        Route::BlockNumber => RefFrom::BlockNumber,
    };
    let (allocations, spread) = (vec![allocation], U256::ZERO);
    let call = payout::payCall { from, reference_, allocations, recipient, spread };
    (payout::ADDRESS, amount, PAYOUT_GAS, call.abi_encode().into())
}

fn app_call(history: &History, call: AppCall, id: TxId) -> Call {
    let (amount, reference_) = (history.setting.transfer_amount(id), history.setting.reference(id));
    let (to, value, gas_limit, input) = match call {
        AppCall::Swap { pool } => {
            (apps::POOLS[usize::from(pool)], amount, APP_GAS, apps::swapCall.abi_encode())
        }
        AppCall::Mint => (apps::NFT, 0, APP_GAS, apps::mintCall { reference_ }.abi_encode()),
        AppCall::Payout { first } => {
            let payees = history.payees(first).map(|payee| history.wallets[payee]).collect();
            let (value, gas) =
                (amount * Amount::from(PAYEES), APP_GAS + u64::from(PAYEES) * PAYEE_GAS);
            (apps::BULK_PAYER, value, gas, apps::payAllCall { payees }.abi_encode())
        }
        AppCall::Signature => {
            let call = apps::authorizeCall { operation: reference_, signed: P256_SIGNED };
            (apps::PASSKEY, 0, APP_GAS, call.abi_encode())
        }
    };
    (to, value, gas_limit, input.into())
}

fn burst_call(history: &History, burst: &Burst, id: TxId) -> Call {
    // A live allocation for bad legs holds one unit.
    let (from, value, spread) = match burst.kind {
        BurstKind::Counter | BurstKind::VaryingAllocation => (RefFrom::Counter, UNIT, 0),
        BurstKind::VaryingAmount => (RefFrom::Counter, 2 * UNIT, UNIT - 1),
        BurstKind::RepeatedId => (RefFrom::Caller, 1, 0),
        BurstKind::FalseClaim => {
            let deposit = history.setting.reference(TxId::MAX);
            let call = gateway::claimCall { deposit, amount: U256::from(UNIT) };
            return (gateway::ADDRESS, 0, GATEWAY_GAS, call.abi_encode().into());
        }
    };
    let terms = |&allocation| history.allocation_terms(allocation, id);
    let call = payout::payCall {
        reference_: burst.reference(history.tx(id).sender).unwrap_or(history.setting.reference(id)),
        allocations: burst.allocations.iter().map(|allocation| terms(allocation).0).collect(),
        recipient: terms(&burst.allocations[0]).1,
        spread: U256::from(spread),
        from,
    };
    (payout::ADDRESS, value, PAYOUT_GAS, call.abi_encode().into())
}
