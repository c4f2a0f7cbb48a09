//! The checks on a transaction that need no state.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::{EIP4844_TX_TYPE_ID, Eip2718Error};
use alloy_primitives::{Address, Bytes, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_crypto::recover_keys;
use kestrel_protocol::{Params, log::SignedTx};
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::evm;

/// A transaction that passed the stateless checks.
#[derive(Clone, Debug)]
pub struct Admitted {
    /// What to append to the log.
    pub tx: SignedTx,
    pub envelope: TxEnvelope,
    /// The balance that the sender needs: the value, and all the gas at the highest price.
    pub max_cost: U256,
}

/// Why a transaction is turned away before it reaches the log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ValidationError {
    #[error("oversized data: the transaction has {bytes} bytes, and the limit is {limit}")]
    Oversized { bytes: usize, limit: u32 },
    #[error("not an encoded, signed transaction: {0}")]
    Undecodable(String),
    #[error("transaction type not supported: Kestrel takes no blob transactions (type 3)")]
    Blob,
    #[error("transaction type not supported: type {0}; use 0, 1, 2 or 4")]
    UnknownType(u8),
    #[error("only replay-protected (EIP-155) transactions are allowed; sign for chain {expected}")]
    Unprotected { expected: u64 },
    #[error("invalid chain id: signed for chain {found}, and this is chain {expected}")]
    WrongChain { found: u64, expected: u64 },
    #[error("max priority fee per gas higher than max fee per gas: {tip} > {max_fee}")]
    TipAboveMaxFee { tip: u128, max_fee: u128 },
    #[error(
        "transaction underpriced: it pays {price} for a unit of gas, and the minimum is {minimum}; \
         the base fee is 0, so gasPrice or maxPriorityFeePerGas must reach it"
    )]
    Underpriced { price: u128, minimum: u64 },
    #[error("intrinsic gas too low: gas is {gas}, and the transaction needs at least {needed}")]
    IntrinsicGas { gas: u64, needed: u64 },
    #[error("transaction gas limit too high: gas is {gas}, and the limit is {limit}")]
    GasCap { gas: u64, limit: u64 },
    #[error("max initcode size exceeded: {bytes} bytes, and the limit is {MAX_INITCODE_SIZE}")]
    InitcodeSize { bytes: usize },
    #[error("an EIP-7702 transaction needs at least one authorization")]
    NoAuthorization,
    #[error("nonce has max value")]
    MaxNonce,
    #[error("invalid sender: the signature is not valid")]
    BadSignature,
}

impl ValidationError {
    /// The name that APIs use, such as `underpriced`.
    pub fn code(&self) -> &'static str {
        self.into()
    }
}

/// Checks everything that needs no state, the cheapest first, and recovers the sender.
pub fn admit(params: &Params, raw: Bytes) -> Result<Admitted, ValidationError> {
    admit_all(params, vec![raw]).remove(0)
}

/// [`admit`] for each transaction, which costs much less than one by one.
pub fn admit_all(params: &Params, raws: Vec<Bytes>) -> Vec<Result<Admitted, ValidationError>> {
    let envelopes: Vec<_> = raws.iter().map(|raw| check(params, raw)).collect();
    let checked = envelopes.iter().flatten();
    let signatures = checked.clone().map(|envelope| *envelope.signature());
    let digests = checked.map(|envelope| envelope.signature_hash());
    let keys = recover_keys(&Vec::from_iter(signatures.zip(digests)));
    let senders = keccak_each(keys.iter().map(|key| key.unwrap_or_default()));
    let mut signers = keys.into_iter().zip(senders.into_iter().map(Address::from_word));
    let admit = |(raw, envelope): (Bytes, Result<TxEnvelope, ValidationError>)| {
        let envelope = envelope?;
        let Some((Some(key), sender)) = signers.next() else {
            return Err(ValidationError::BadSignature);
        };
        let (hash, max_cost) = (keccak256(&raw), max_cost(&envelope));
        Ok(Admitted { tx: SignedTx { hash, sender, key, raw }, envelope, max_cost })
    };
    raws.into_iter().zip(envelopes).map(admit).collect()
}

pub(crate) fn max_cost(tx: &TxEnvelope) -> U256 {
    (U256::from(tx.gas_limit()) * U256::from(tx.max_fee_per_gas())).saturating_add(tx.value())
}

/// All of [`admit`] but the signature. Execution runs it again, so these are rules of the chain.
pub(crate) fn check(params: &Params, raw: &[u8]) -> Result<TxEnvelope, ValidationError> {
    // A blob transaction is oversized too, but its type is what the sender has to hear about.
    if raw.first() == Some(&EIP4844_TX_TYPE_ID) {
        return Err(ValidationError::Blob);
    }
    let limit = params.limits.tx_bytes;
    if raw.len() > limit as usize {
        return Err(ValidationError::Oversized { bytes: raw.len(), limit });
    }
    let tx = kestrel_protocol::tx::decode(raw).map_err(|error| match (error, raw.first()) {
        (_, Some(&kind @ 5..=0x7f)) => ValidationError::UnknownType(kind),
        (Eip2718Error::RlpError(error), _) => ValidationError::Undecodable(error.to_string()),
        (error, _) => ValidationError::Undecodable(error.to_string()),
    })?;
    check_chain(params, &tx)?;
    check_price(params, &tx)?;
    check_gas(params, &tx)?;
    check_shape(&tx)?;
    // Anyone could replay such a transaction here from another chain.
    if tx.chain_id().is_none() {
        return Err(ValidationError::Unprotected { expected: params.chain_id });
    }
    Ok(tx)
}

fn check_chain(params: &Params, tx: &TxEnvelope) -> Result<(), ValidationError> {
    let expected = params.chain_id;
    match tx.chain_id() {
        Some(found) if found != expected => Err(ValidationError::WrongChain { found, expected }),
        _ => Ok(()),
    }
}

fn check_price(params: &Params, tx: &TxEnvelope) -> Result<(), ValidationError> {
    let (price, max_fee) = (tx.priority_fee_or_price(), tx.max_fee_per_gas());
    if price > max_fee {
        return Err(ValidationError::TipAboveMaxFee { tip: price, max_fee });
    }
    if price < params.min_gas_price.into() {
        return Err(ValidationError::Underpriced { price, minimum: params.min_gas_price });
    }
    Ok(())
}

fn check_gas(params: &Params, tx: &TxEnvelope) -> Result<(), ValidationError> {
    let (gas, limit, needed) = (tx.gas_limit(), params.limits.tx_gas, evm::intrinsic_gas(tx));
    if gas > limit {
        return Err(ValidationError::GasCap { gas, limit });
    }
    if gas < needed {
        return Err(ValidationError::IntrinsicGas { gas, needed });
    }
    Ok(())
}

fn check_shape(tx: &TxEnvelope) -> Result<(), ValidationError> {
    if tx.is_create() && tx.input().len() > MAX_INITCODE_SIZE {
        return Err(ValidationError::InitcodeSize { bytes: tx.input().len() });
    }
    if tx.authorization_list().is_some_and(<[_]>::is_empty) {
        return Err(ValidationError::NoAuthorization);
    }
    if tx.nonce() == u64::MAX {
        return Err(ValidationError::MaxNonce);
    }
    Ok(())
}
