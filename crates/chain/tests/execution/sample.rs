//! Writes blocks for `tests/outside-evm`, where Ethereum's executable specification runs them.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_consensus::TxEip1559;
use alloy_eips::eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS;
use alloy_eips::eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS;
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use kestrel_chain::testing::unsigned;
use kestrel_chain::{Block, StateView, token_balance_slot};
use kestrel_protocol::deadline::accept_before_entry;
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::{apps, gateway, payout};
use kestrel_rules::contracts::standard_contracts;
use serde_json::{Value, json};

use crate::differential::{self, CONTRACTS, History, contract};
use crate::harness::{Harness, WALLETS, denials, included};
use crate::traffic::Traffic;

/// The cuts of each chain of random contracts, and about how many transactions lie between two.
const RANDOM_CHAINS: [(usize, usize); 5] = [(270, 4), (60, 25), (60, 25), (60, 25), (15, 100)];

#[test]
#[ignore = "writes the file that KESTREL_SAMPLE names; tests/outside-evm/run calls it"]
fn write() {
    let random = RANDOM_CHAINS.into_iter().zip(0..).map(|((cuts, txs), seed)| {
        let history = History::new(seed, cuts, txs);
        differential::compare(seed, &history);
        describe(&history.blocks, &history.funded)
    });
    let chains = Vec::from_iter(random.chain([chain_of_every_kind()]));
    std::fs::write(std::env::var("KESTREL_SAMPLE").unwrap(), json!(chains).to_string()).unwrap();
}

fn chain_of_every_kind() -> Value {
    // Small enough that one block comes near the gas target.
    let mut chain = Harness::with(|params| {
        (params.limits.tx_gas, params.limits.block_gas) = (1_000_000, 200_000_000)
    });
    let mut traffic = Traffic::new(7, &mut chain);
    // The specification runs in Python, which would take many minutes over the usual loops.
    traffic.rounds = &[20, 50, 500, 9_000];
    let mut blocks = vec![chain.head.clone()];
    // The block of 600 takes the transaction trie past its one-byte keys.
    for count in [40; 30].into_iter().chain([0, 0, 600, 1, 40]) {
        traffic.play(&mut chain, count);
        if count == 1 {
            burn_gas(&mut chain);
        }
        blocks.push(chain.block());
    }
    blocks.push(block_with_accept_before(&mut chain));
    describe(&blocks, &WALLETS.map(|wallet| wallet.address))
}

/// To Ethereum the entry is like any other. The payment that comes too late is left out.
fn block_with_accept_before(chain: &mut Harness) -> Arc<Block> {
    let pending = chain.build();
    let [timely, late] = [(0, u64::MAX), (1, 1)].map(|(index, time_ms)| {
        let (wallet, access_list) = (WALLETS[index], vec![accept_before_entry(time_ms)].into());
        let payment = unsigned(pending.nonce(wallet.address), WALLETS[2].address.into(), 1, vec![]);
        chain.send(wallet.sign(TxEip1559 { access_list, ..payment })).hash
    });
    let block = chain.block();
    assert!(included(&block).contains(&timely) && !included(&block).contains(&late));
    block
}

/// `blocks` start with block 0, which funds `wallets`.
fn describe(blocks: &[Arc<Block>], wallets: &[Address]) -> Value {
    let describe = |block: &Arc<Block>| {
        json!({
            "header": block.header,
            "hash": block.hash(),
            "transactions": block.txs.iter().map(|tx| &tx.raw).collect::<Vec<_>>(),
            "legs": block.legs.iter().map(|tx| tx.legs.len()).sum::<usize>(),
            "drops": denials(block),
            "withdrawals": Bytes::from(alloy_rlp::encode(Vec::from_iter(block.withdrawal))),
        })
    };
    json!({
        "chainId": blocks[0].params.chain_id,
        "genesis": blocks[0].header,
        "accounts": accounts(&blocks[0], wallets),
        "blocks": Vec::from_iter(blocks[1..].iter().map(describe)),
    })
}

/// Uses nine tenths of a block's gas, whose base fee comes to more than a gwei.
fn burn_gas(chain: &mut Harness) {
    let pending = chain.build();
    for wallet in &WALLETS[..5] {
        for nonce in (pending.nonce(wallet.address)..).take(36) {
            let mut tx = unsigned(nonce, TxKind::Create, 0, vec![0xfe]);
            tx.gas_limit = 1_000_000;
            chain.send(wallet.sign(tx));
        }
    }
}

/// The state keeps no preimages, so this names them. The reader checks the list against the root.
fn accounts(genesis: &Block, wallets: &[Address]) -> BTreeMap<Address, Value> {
    let balances = wallets.iter().copied().map(token_balance_slot);
    let slots = Vec::from_iter((0..20).map(U256::from).chain(balances));
    let contracts = [
        gateway::ADDRESS,
        BulkWallets::TOKEN,
        payout::ADDRESS,
        apps::NFT,
        apps::BULK_PAYER,
        apps::PASSKEY,
        WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS,
        CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS,
    ];
    let describe = |address| {
        let account = genesis.account(address);
        let storage = slots.iter().map(|&slot| (B256::from(slot), genesis.storage(address, slot)));
        let storage: BTreeMap<_, _> = storage.filter(|(_, value)| !value.is_zero()).collect();
        let code = genesis.code(address);
        (
            address,
            json!({ "nonce": account.nonce, "balance": account.balance, "code": code, "storage": storage }),
        )
    };
    let standard = standard_contracts(genesis.params.chain_id, |_| Default::default()).accounts;
    let all = wallets
        .iter()
        .copied()
        .chain(contracts)
        .chain(standard.into_iter().map(|(address, _)| address))
        .chain(apps::POOLS)
        .chain((0..CONTRACTS).map(contract));
    all.filter(|address| genesis.state.account(address).is_some()).map(describe).collect()
}
