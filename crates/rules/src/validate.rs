//! The checks on a transaction that need no state.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::{EIP4844_TX_TYPE_ID, Eip2718Error};
use alloy_primitives::U256;
use kestrel_protocol::{Params, genesis::BASE_FEE};
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::{Fork, evm};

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
         gasPrice or maxPriorityFeePerGas must reach it"
    )]
    Underpriced { price: u128, minimum: u64 },
    #[error("max fee per gas less than block base fee: {max_fee} < {BASE_FEE}")]
    BelowBaseFee { max_fee: u128 },
    #[error("intrinsic gas too low: gas is {gas}, and the transaction needs at least {needed}")]
    IntrinsicGas { gas: u64, needed: u64 },
    #[error("transaction gas limit too high: gas is {gas}, and the limit is {limit}")]
    GasCap { gas: u64, limit: u64 },
    #[error("max initcode size exceeded: {bytes} bytes, and the limit is {MAX_INITCODE_SIZE}")]
    InitcodeSize { bytes: usize },
    #[error("an EIP-7702 transaction needs at least one authorization")]
    NoAuthorization,
    #[error("invalid authorization: yParity of authorization {index} is {parity}; use 0 or 1")]
    AuthorizationParity { index: usize, parity: u8 },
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

/// The balance that the sender needs: the value, and all the gas at the highest price.
pub fn max_cost(tx: &TxEnvelope) -> U256 {
    (U256::from(tx.gas_limit()) * U256::from(tx.max_fee_per_gas())).saturating_add(tx.value())
}

/// Every check but the signature's. Admission and execution both run it, so these are rules of the
/// chain.
pub fn check(version: u32, params: &Params, raw: &[u8]) -> Result<TxEnvelope, ValidationError> {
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
    if Fork::BaseFee.is_active_in(version) {
        check_base_fee(&tx)?;
    }
    if Fork::AuthorizationParity.is_active_in(version) {
        check_parities(&tx)?;
    }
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

/// The minimum price implies this, unless it is lower than the base fee.
fn check_base_fee(tx: &TxEnvelope) -> Result<(), ValidationError> {
    match tx.max_fee_per_gas() {
        max_fee if max_fee < BASE_FEE.into() => Err(ValidationError::BelowBaseFee { max_fee }),
        _ => Ok(()),
    }
}

/// Ethereum would skip such an authorization, but stock clients cannot read a block that has one.
fn check_parities(tx: &TxEnvelope) -> Result<(), ValidationError> {
    let parities = tx.authorization_list().unwrap_or_default().iter().map(|auth| auth.y_parity());
    match parities.enumerate().find(|(_, parity)| *parity > 1) {
        Some((index, parity)) => Err(ValidationError::AuthorizationParity { index, parity }),
        None => Ok(()),
    }
}
