//! Development accounts, and signing with them.

use alloy_consensus::{
    SignableTransaction, TxEip1559, TxEnvelope, crypto::secp256k1::sign_message,
};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, b256};
use anyhow::Context;

/// The keys of the ten accounts that Anvil and Hardhat fund. Everybody knows them.
pub const DEV_KEYS: [B256; 10] = [
    b256!("0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"),
    b256!("0x59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d"),
    b256!("0x5de4111afa1a4b94908f83103eb1f1706367c2e68ca870fc3fb9a804cdab365a"),
    b256!("0x7c852118294e51e653712a81e05800f419141751be58f605c371e15141b007a6"),
    b256!("0x47e179ec197488593b187f80a00eb0da91f1b9d0b13f8733639f19c30a34926a"),
    b256!("0x8b3a350cf5c34c9194ca85829a2df0ec3153be0318b5e2d3348e872092edffba"),
    b256!("0x92db14e403b83dfe3df233f83dfa3a0d7096f21ca9b0d6d6b8d88b2b4ec1564e"),
    b256!("0x4bbbf85ce3377467afe5d46f804f221813b2bb87f24d81f60f1fcdbf7cbf4356"),
    b256!("0xdbda1821b80551c9d65939329250298aa3472ba22feea921c0cf5d620ea67b97"),
    b256!("0x2a871d0798f97d79848a013d4936a73bf4cc922c825d33c1cf7073dff6d409c6"),
];

pub fn address_of(key: B256) -> anyhow::Result<Address> {
    let key = secp256k1::SecretKey::from_secret_bytes(key.0).context("not a private key")?;
    let public = secp256k1::PublicKey::from_secret_key(&key);
    Ok(Address::from_raw_public_key(&public.serialize_uncompressed()[1..]))
}

/// The bytes for `eth_sendRawTransaction`.
pub fn sign(key: B256, tx: TxEip1559) -> anyhow::Result<Bytes> {
    let signature = sign_message(key, tx.signature_hash())?;
    Ok(TxEnvelope::from(tx.into_signed(signature)).encoded_2718().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keys_are_those_of_the_standard_accounts() {
        let starts = DEV_KEYS.map(|key| address_of(key).unwrap().to_string()[..8].to_owned());
        let expected = [
            "0xf39Fd6", "0x709979", "0x3C44Cd", "0x90F79b", "0x15d34A", "0x996550", "0x976EA7",
            "0x14dC79", "0x23618e", "0xa0Ee7A",
        ];
        assert_eq!(starts, expected);
    }
}
