//! What a transfer was for, as its transaction says.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Log};
use alloy_sol_types::{SolCall, SolEvent, sol};
use kestrel_chain::{Block, StateView, Transfer, Tx};
use kestrel_protocol::gateway::{self, Deposit, MAX_DETAIL_BYTES, Withdrawal, WithdrawalDetails};
use serde::{Deserialize, Serialize};

sol!(function transfer(address to, uint256 amount););

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purpose {
    /// The ID of the withdrawal or the deposit, if the gateway is a party.
    pub leg: Option<B256>,
    pub reference: Option<String>,
}

/// That of each transfer of the block's transaction with this index, given in order.
pub fn purposes(block: &Block, index: usize) -> impl FnMut(&Transfer) -> Purpose {
    let (tx, logs) = (&block.txs[index], &block.receipts[index].logs);
    let logs = logs.iter().filter(|log| log.address == gateway::ADDRESS);
    let (mut legs, mut is_first) = (legs(logs), true);
    move |paid| {
        if let Some(at) = legs.iter().position(|(leg, _)| leg == paid) {
            return legs.remove(at).1;
        }
        let is_own = paid.from == tx.sender && std::mem::take(&mut is_first);
        Purpose { leg: None, reference: is_own.then(|| reference(block, tx, paid)).flatten() }
    }
}

fn legs<'a>(logs: impl Iterator<Item = &'a Log>) -> Vec<(Transfer, Purpose)> {
    let mut legs = Vec::<(Transfer, Purpose)>::new();
    let leg = |id, [from, to]: [Address; 2], amount| {
        (Transfer { from, to, amount, token: None }, Purpose { leg: Some(id), reference: None })
    };
    for Log { data, .. } in logs {
        if let Ok(it) = Withdrawal::decode_log_data(data) {
            legs.push(leg(it.id, [it.sender, gateway::ADDRESS], it.amount));
        } else if let Ok(it) = Deposit::decode_log_data(data) {
            legs.push(leg(it.id, [gateway::ADDRESS, it.wallet], it.amount));
        } else if let Ok(it) = WithdrawalDetails::decode_log_data(data)
            && let Some((_, purpose)) = legs.last_mut()
        {
            purpose.reference = text(it.paymentReference.as_bytes());
        }
    }
    legs
}

/// The data of a payment that ran no code, or what follows the arguments of a token's `transfer`.
fn reference(block: &Block, tx: &Tx, paid: &Transfer) -> Option<String> {
    let signed = TxEnvelope::decode_2718_exact(&tx.raw).ok()?;
    signed.to().filter(|to| *to == paid.token.unwrap_or(paid.to))?;
    if paid.token.is_none() {
        return text(signed.input()).filter(|_| !block.account(paid.to).has_code());
    }
    let call = transferCall { to: paid.to, amount: paid.amount }.abi_encode();
    text(signed.input().strip_prefix(&call[..])?)
}

/// The gateway has the same rule for a withdrawal's texts.
fn text(bytes: &[u8]) -> Option<String> {
    let fits = (1..=MAX_DETAIL_BYTES).contains(&bytes.len());
    let text = fits.then(|| str::from_utf8(bytes).ok())??;
    (!text.contains(char::is_control)).then(|| text.into())
}
