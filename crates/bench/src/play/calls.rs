//! A wallet's calls as JSON, and what their replies mean.

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, Bytes, U64, U256, hex};
use alloy_sol_types::SolCall;
use kestrel_protocol::{Reason, gateway};
use serde::Deserialize;

use crate::{
    client::RpcError,
    history::{AdmissionRefusal, Answer, History, Payment, Status, TxId},
};

alloy_sol_types::sol! { function transfer(address to, uint256 amount); }

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StatusReply {
    status: Stage,
    block_number: Option<U64>,
    reason: Option<Reason>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    Accepted,
    Proposed,
    Refusing,
    Unknown,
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
        Some("refused") => return Answer::Accepted,
        // What other Ethereum nodes say to a resend.
        None if error.message.contains("already") => return Answer::Accepted,
        Some("busy") => AdmissionRefusal::Busy,
        Some("nonce_too_low" | "nonce_pending") => AdmissionRefusal::NonceTooLow,
        Some("insufficient_funds") => AdmissionRefusal::InsufficientFunds,
        Some("underpriced") => AdmissionRefusal::Underpriced,
        reason => {
            history
                .note(&format!("a send was turned away: {}", reason.unwrap_or(&error.message)), 1);
            AdmissionRefusal::Other
        }
    })
}

pub fn read_status(reply: Option<StatusReply>) -> Status {
    let Some(StatusReply { status, block_number, reason }) = reply else {
        return Status::NeverAccepted;
    };
    match status {
        Stage::Accepted | Stage::Proposed | Stage::Refusing | Stage::Unknown => Status::Open,
        Stage::Finalized => {
            Status::Finalized { block: block_number.unwrap_or_default().saturating_to() }
        }
        Stage::Refused => Status::Refused { reason },
    }
}

pub fn unsigned(history: &History, id: TxId) -> TxEip1559 {
    let (tx, setting) = (history.tx(id), &history.setting);
    let amount = setting.transfer_amount(id);
    let (to, value, gas_limit, input) = match tx.payment {
        Payment::Native { to } => (history.wallets[to as usize], amount, 21_000, Bytes::new()),
        Payment::Token { to } => {
            let call =
                transferCall { to: history.wallets[to as usize], amount: U256::from(amount) };
            (setting.token, 0, 60_000, call.abi_encode().into())
        }
        Payment::Leg { .. } => {
            let leg = history.leg(id).expect("the payment is a leg");
            let (reference_, allocation) = (setting.reference(id), leg.allocation);
            let call = gateway::withdrawCall { reference_, allocation, recipient: leg.recipient };
            (gateway::ADDRESS, leg.amount, 100_000, call.abi_encode().into())
        }
    };
    TxEip1559 {
        chain_id: setting.chain_id,
        nonce: tx.nonce,
        gas_limit,
        max_fee_per_gas: setting.gas_price.into(),
        max_priority_fee_per_gas: setting.gas_price.into(),
        to: to.into(),
        value: U256::from(value),
        access_list: Default::default(),
        input,
    }
}

/// Writes a call whose one parameter is `bytes`.
pub fn write_call(method: &str, bytes: &[u8], out: &mut Vec<u8>) {
    for part in [r#""method":""#, method, r#"","params":["0x"#] {
        out.extend_from_slice(part.as_bytes());
    }
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut out[start..]).expect("there is room for every digit");
    out.extend_from_slice(br#""]"#);
}
