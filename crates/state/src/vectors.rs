//! Ethereum's TrieTests, from the folder that `KESTREL_VECTORS` names.
//!
//! Every case goes through [`sorted_root`]. Those with hashed keys also go through [`Trie`], one
//! change at a time. `trietestnextprev.json` tests cursors, which this crate does not have.

use std::collections::BTreeMap;
use std::path::Path;

use alloy_primitives::{B256, Bytes, keccak256};
use serde_json::Value;

use crate::sorted_root;
use crate::trie::{Kind, Mode, Trie};

const FILES: [&str; 5] = [
    "trietest.json",
    "trieanyorder.json",
    "trietest_secureTrie.json",
    "trieanyorder_secureTrie.json",
    "hex_encoded_securetrie_test.json",
];

fn bytes(text: &str) -> Bytes {
    if text.starts_with("0x") { text.parse().unwrap() } else { text.as_bytes().to_vec().into() }
}

fn steps(input: &Value) -> Vec<(Bytes, Option<Bytes>)> {
    let step = |key: &str, value: &Value| (bytes(key), value.as_str().map(bytes));
    match input {
        Value::Object(map) => map.iter().map(|(key, value)| step(key, value)).collect(),
        list => {
            list.as_array().unwrap().iter().map(|p| step(p[0].as_str().unwrap(), &p[1])).collect()
        }
    }
}

#[test]
#[ignore = "needs the public vectors, whose folder KESTREL_VECTORS names"]
fn trie_tests_pass() {
    let folder = std::env::var_os("KESTREL_VECTORS").expect("KESTREL_VECTORS is set");
    for file in FILES {
        let json = std::fs::read(Path::new(&folder).join("TrieTests").join(file)).unwrap();
        let cases: BTreeMap<String, Value> = serde_json::from_slice(&json).unwrap();
        assert!(!cases.is_empty());
        let hashed_keys = file.contains("secure");
        for (name, case) in cases {
            let root: B256 = case["root"].as_str().unwrap().parse().unwrap();
            let (mut map, mut trie) = (BTreeMap::new(), Trie::default());
            for (key, value) in steps(&case["in"]) {
                let hash = keccak256(&key);
                trie = trie.update((Kind::Plain, Mode::default()), &[hash], |_, out| {
                    out.extend(value.iter().flatten())
                });
                map.insert(if hashed_keys { hash.into() } else { key }, value);
            }
            let entries: Vec<_> =
                map.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
            let found = sorted_root(&entries, |value, out| out.extend_from_slice(value));
            assert_eq!(found, root, "{file}: {name}");
            assert!(!hashed_keys || trie.root() == root, "{file}: {name}");
        }
    }
}
