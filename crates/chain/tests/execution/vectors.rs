//! Ethereum's `TransactionTests`, read from the folder that `KESTREL_VECTORS` names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use alloy_consensus::{TxEnvelope, transaction::SignerRecoverable};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, keccak256};
use kestrel_chain::{ValidationError, admit, testing};
use kestrel_protocol::Params;
use serde::Deserialize;

/// Valid on Cancun, and refused here: three offer more than 2^128 for a unit of gas, which is more
/// cash than there is, and one is below Prague's floor for calldata (EIP-7623).
const STRICTER: [(&str, &str); 4] = [
    ("V_equals38", "overflow"),
    ("TransactionWithHighGasPrice", "overflow"),
    ("GasLimitPriceProductOverflowtMinusOne", "overflow"),
    ("DataTestSufficientGas2028", "intrinsic gas too low"),
];

#[derive(Deserialize)]
struct Case {
    txbytes: Bytes,
    result: BTreeMap<String, Expected>,
}

/// Both are absent if the transaction is invalid.
#[derive(Deserialize)]
struct Expected {
    hash: Option<B256>,
    sender: Option<Address>,
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    folder.read_dir().unwrap().map(|entry| entry.unwrap().path())
}

#[test]
#[ignore = "needs Ethereum's TransactionTests, in the folder that KESTREL_VECTORS names"]
fn validation_agrees_with_ethereums_transaction_tests() {
    let vectors = std::env::var_os("KESTREL_VECTORS").expect("KESTREL_VECTORS is set");
    let mut params = Params { chain_id: 1, min_gas_price: 0, ..testing::params() };
    params.limits.tx_gas = u64::MAX;
    let (mut checked, mut excused) = (0, 0);
    for file in
        entries(&Path::new(&vectors).join("TransactionTests")).flat_map(|group| entries(&group))
    {
        let cases: BTreeMap<String, Case> =
            serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
        for (name, case) in cases {
            let verdict =
                ["Cancun", "London"].iter().find_map(|fork| case.result.get(*fork)).unwrap();
            let expected = verdict.hash.zip(verdict.sender);
            if let Some((_, why)) = STRICTER.iter().find(|(stricter, _)| *stricter == name) {
                let error = admit(&params, case.txbytes).unwrap_err().to_string();
                assert!(expected.is_some() && error.contains(why), "{name}: {error}");
                excused += 1;
                continue;
            }
            assert_eq!(judge(&params, &case.txbytes), expected, "{name}");
            checked += 1;
        }
    }
    assert!(checked > 100, "only {checked} cases");
    assert_eq!(excused, STRICTER.len());
}

/// Validation's verdict, were it to take transactions signed for no chain, as most cases are, and
/// those below the base fee, which the cases know nothing of.
fn judge(params: &Params, raw: &Bytes) -> Option<(B256, Address)> {
    match admit(params, raw.clone()) {
        Ok(admitted) => Some((admitted.tx.hash, admitted.tx.sender)),
        Err(ValidationError::Unprotected { .. } | ValidationError::BelowBaseFee { .. }) => {
            let sender = TxEnvelope::decode_2718_exact(raw).unwrap().recover_signer().ok()?;
            Some((keccak256(raw), sender))
        }
        Err(_) => None,
    }
}
