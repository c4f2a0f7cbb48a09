//! Turning a wallet's bytes into a record for the log.

use alloy_consensus::TxEnvelope;
use alloy_primitives::{Address, Bytes, U256, keccak256};
use kestrel_crypto::{keccak_each, recover_keys};
use kestrel_protocol::{NodeTag, Params, VERSION, log::SignedTx};
use kestrel_rules::validate::{ValidationError, check, max_cost};

/// A transaction that passed the stateless checks.
#[derive(Clone, Debug)]
pub struct Admitted {
    /// What to append to the log.
    pub tx: SignedTx,
    pub envelope: TxEnvelope,
    /// The balance that the sender needs: the value, and all the gas at the highest price.
    pub max_cost: U256,
}

/// Checks everything that needs no state, the cheapest first, and recovers the sender.
pub fn admit(params: &Params, raw: Bytes) -> Result<Admitted, ValidationError> {
    admit_all(params, vec![raw]).remove(0)
}

/// [`admit`] for each transaction, which costs much less than one by one.
pub fn admit_all(params: &Params, raws: Vec<Bytes>) -> Vec<Result<Admitted, ValidationError>> {
    let envelopes: Vec<_> = raws.iter().map(|raw| check(VERSION, params, raw)).collect();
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
        Ok(Admitted {
            tx: SignedTx { hash, sender, key, raw, origin: NodeTag::default() },
            envelope,
            max_cost,
        })
    };
    raws.into_iter().zip(envelopes).map(admit).collect()
}
