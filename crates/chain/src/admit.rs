//! Turning a wallet's bytes into a record for the log.

use alloy_consensus::{SignableTransaction, Transaction, TxEnvelope};
use alloy_primitives::{Address, Bytes, U256};
use kestrel_crypto::{Messages, keccak_each, recover_keys};
use kestrel_protocol::{NodeTag, Params, VERSION, log::SignedTx};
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
    let (mut terms, mut signatures) =
        (Vec::with_capacity(raws.len()), Vec::with_capacity(raws.len()));
    // An invalid transaction has an empty message, and no signature to recover.
    let digests = Messages::new(&raws, |raw, message| {
        terms.push(check(VERSION, params, raw).map(|tx| {
            write_for_signing(&tx, message);
            signatures.push(*tx.signature());
            (tx.nonce(), tx.gas_limit(), max_cost(&tx))
        }));
    })
    .hashes();
    let digests =
        digests.into_iter().zip(&terms).filter_map(|(it, terms)| terms.is_ok().then_some(it));
    let keys = recover_keys(&Vec::from_iter(signatures.into_iter().zip(digests)));
    let senders = keccak_each(keys.iter().map(|key| key.unwrap_or_default()));
    let hashes =
        keccak_each(raws.iter().zip(&terms).filter(|(_, it)| it.is_ok()).map(|(raw, _)| raw));
    let mut found = keys.into_iter().zip(senders).zip(hashes);
    let admit = |(raw, terms): (Bytes, Result<_, ValidationError>)| {
        let (nonce, gas_limit, max_cost) = terms?;
        let Some(((Some(key), sender), hash)) = found.next() else {
            return Err(ValidationError::BadSignature);
        };
        let (sender, origin) = (Address::from_word(sender), NodeTag::default());
        Ok(Admitted { tx: SignedTx { hash, sender, key, raw, origin }, nonce, gas_limit, max_cost })
    };
    raws.into_iter().zip(terms).map(admit).collect()
}

fn write_for_signing(tx: &TxEnvelope, out: &mut Vec<u8>) {
    match tx {
        TxEnvelope::Legacy(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip2930(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip1559(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip4844(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip7702(signed) => signed.tx().encode_for_signing(out),
    }
}
