//! A small chain's genesis, and valid submissions for it, made without an EVM.

use std::collections::BTreeMap;

use alloy_consensus::Header;
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles, TrieAccount, proof::ProofRetainer};
use kestrel_ledger::rules::ChainRecord;
use kestrel_node::testing::empty_genesis;
use kestrel_protocol::{
    Amount, Confirmation, GatewayProof, Genesis, Leg, LegKind, Manifest, ManifestV2, Proof,
    SecretKey, Submission, gateway, genesis::GenesisAccount,
};

pub const BANKS: [&str; 3] = ["alder", "birch", "cedar"];
pub const CONFIRMERS: [&str; 3] = ["north", "south", "west"];
pub const OPENING_CASH: Amount = 1_000_000_000;
pub const CIRCULATION: Amount = 5_000_000;
pub const WALLET: Address = Address::repeat_byte(0xaa);
pub const CHAIN_ID: u64 = 7447;

pub fn key(name: &str) -> SecretKey {
    keccak256(name).into()
}

pub fn genesis() -> Genesis {
    let mut genesis = empty_genesis().0;
    genesis.version = 2;
    genesis.params.ledger_key = key("ledger").public();
    genesis.params.prover_key = key("prover").public();
    genesis.banks = BANKS.map(|name| (name.to_owned(), U256::from(OPENING_CASH))).into();
    genesis.confirmers = CONFIRMERS.map(|name| (name.to_owned(), key(name).public())).into();
    let account = GenesisAccount { balance: U256::from(CIRCULATION), ..Default::default() };
    genesis.accounts.insert(WALLET, account);
    genesis
}

pub fn withdrawal(reference: u64, allocation: B256, recipient: &str, amount: Amount) -> Leg {
    let id = gateway::withdrawal_id(CHAIN_ID, WALLET, U256::from(reference).into());
    let recipient = recipient.to_owned();
    Leg {
        kind: LegKind::Withdrawal,
        id,
        sender: WALLET,
        allocation,
        recipient,
        amount,
        details: None,
    }
}

pub fn claim(id: B256, amount: Amount) -> Leg {
    let (allocation, recipient) = Default::default();
    Leg { kind: LegKind::Deposit, id, sender: WALLET, allocation, recipient, amount, details: None }
}

/// The child of `parent` with this manifest and these legs, proved and fully confirmed.
pub fn submission(parent: ChainRecord, manifest: ManifestV2, legs: &[Leg]) -> Submission {
    let (state_root, gateway_proof) = state(Leg::fold_all(parent.running_hash, legs));
    let manifest = Manifest::V2(manifest);
    let header = Header {
        number: parent.number + 1,
        parent_hash: parent.hash,
        state_root,
        extra_data: manifest.hash().into(),
        ..Default::default()
    };
    let header = kestrel_protocol::BlockHeader::from(header);
    let proof = Proof::sign(CHAIN_ID, parent.hash, header.hash(), &key("prover"));
    let confirm = |name| Confirmation::sign(CHAIN_ID, header.hash(), name, &key(name));
    let confirmations = CONFIRMERS.map(confirm).into();
    Submission { header, manifest, proof, confirmations, gateway_proof, legs: legs.to_vec() }
}

/// A state in which the gateway has this running hash, and the wallet has another in the same slot.
pub fn state(running_hash: B256) -> (B256, GatewayProof) {
    state_proving(gateway::ADDRESS, running_hash)
}

pub fn state_proving(prove: Address, running_hash: B256) -> (B256, GatewayProof) {
    let slot = |number: u8| keccak256(B256::with_last_byte(number));
    let storage = |first: B256| {
        let value = |word: B256| alloy_rlp::encode(U256::from_be_bytes(word.0));
        trie([(slot(0), value(first)), (slot(1), value(B256::repeat_byte(9)))].into(), slot(0))
    };
    let stores = [(gateway::ADDRESS, running_hash), (WALLET, DECOY_HASH)];
    let stores = BTreeMap::from(stores.map(|(address, first)| (address, storage(first))));
    let accounts = stores.iter().map(|(address, (storage_root, _))| {
        let account = TrieAccount { storage_root: *storage_root, ..Default::default() };
        (keccak256(address), alloy_rlp::encode(account))
    });
    let (root, account_proof) = trie(accounts.collect(), keccak256(prove));
    (root, GatewayProof { account_proof, storage_proof: stores[&prove].1.clone() })
}

const DECOY_HASH: B256 = gateway::GENESIS_RUNNING_HASH;

fn trie(leaves: BTreeMap<B256, Vec<u8>>, prove: B256) -> (B256, Vec<Bytes>) {
    let retainer = ProofRetainer::new(vec![Nibbles::unpack(prove)]);
    let mut builder = HashBuilder::default().with_proof_retainer(retainer);
    leaves.iter().for_each(|(key, value)| builder.add_leaf(Nibbles::unpack(key), value));
    let root = builder.root();
    let nodes = builder.take_proof_nodes().matching_nodes_sorted(&Nibbles::unpack(prove));
    (root, nodes.into_iter().map(|(_, node)| node).collect())
}
