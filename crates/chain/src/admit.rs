//! Turning a wallet's bytes into a record for the log.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Bytes, U256};
use kestrel_crypto::keccak_each;
use kestrel_protocol::{
    NodeTag, Params, VERSION, authentic::keys_and_senders, log::SignedTx, tx::decode,
};
use kestrel_rules::validate::{ValidationError, check, max_cost};

/// A transaction that passed the stateless checks.
#[derive(Clone, Debug)]
pub struct Admitted {
    /// What to append to the log.
    pub tx: SignedTx,
    pub nonce: u64,
    pub gas_limit: u64,
    /// The balance that the sender needs: the value, and all the gas at the highest price.
    pub max_cost: U256,
}

/// Checks everything that needs no state, the cheapest first, and recovers the sender.
pub fn admit(params: &Params, raw: Bytes) -> Result<Admitted, ValidationError> {
    admit_all(params, vec![raw]).remove(0)
}

/// [`admit`] for each transaction, which costs much less than one by one.
pub fn admit_all(params: &Params, raws: Vec<Bytes>) -> Vec<Result<Admitted, ValidationError>> {
    recover_all(raws, |raw| validate(params, raw))
}

/// Every check of [`admit_all`] but the signature's.
pub fn validate(params: &Params, raw: &[u8]) -> Result<TxEnvelope, ValidationError> {
    check(VERSION, params, raw)
}

/// As [`admit_all`], but whatever decodes and is signed passes.
pub fn identify_all(raws: Vec<Bytes>) -> Vec<Option<Admitted>> {
    let read = |raw: &Bytes| decode(raw).map_err(|it| ValidationError::Undecodable(it.to_string()));
    recover_all(raws, read).into_iter().map(Result::ok).collect()
}

fn recover_all(
    raws: Vec<Bytes>,
    check: impl Fn(&Bytes) -> Result<TxEnvelope, ValidationError>,
) -> Vec<Result<Admitted, ValidationError>> {
    let mut terms = Vec::with_capacity(raws.len());
    let keys = keys_and_senders(&raws, |raw| {
        let checked = check(raw);
        let of = |tx: &TxEnvelope| (tx.nonce(), tx.gas_limit(), max_cost(tx));
        terms.push(checked.as_ref().map(of).map_err(Clone::clone));
        checked.ok()
    });
    // Bytes that were turned away may be many, and need no hash.
    let signed =
        raws.iter().zip(&keys).map(|(raw, key)| if key.is_some() { &raw[..] } else { &[] });
    let found = keccak_each(signed).into_iter().zip(keys);
    let admit = |((raw, terms), (hash, key)): ((_, Result<_, ValidationError>), (_, Option<_>))| {
        let (nonce, gas_limit, max_cost) = terms?;
        let (key, sender) = key.ok_or(ValidationError::BadSignature)?;
        let tx = SignedTx { hash, sender, key, raw, origin: NodeTag::default() };
        Ok(Admitted { tx, nonce, gas_limit, max_cost })
    };
    raws.into_iter().zip(terms).zip(found).map(admit).collect()
}
