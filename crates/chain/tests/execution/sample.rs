//! Writes blocks for `tests/outside-evm`, where Ethereum's executable specification runs them.

use std::collections::BTreeMap;

use alloy_eips::eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS;
use alloy_eips::eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS;
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use kestrel_chain::testing::unsigned;
use kestrel_chain::{Block, StateView, token_balance_slot};
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::{apps, gateway, payout};
use serde_json::{Value, json};

use crate::harness::{Harness, WALLETS, denials};
use crate::traffic::Traffic;

#[test]
#[ignore = "writes the file that KESTREL_SAMPLE names; tests/outside-evm/run calls it"]
fn write() {
    // Small enough that one block comes near the gas target.
    let mut chain = Harness::with(|params| {
        (params.limits.tx_gas, params.limits.block_gas) = (1_000_000, 200_000_000)
    });
    let genesis = chain.head.clone();
    let mut traffic = Traffic::new(7, &mut chain);
    // The specification runs in Python, which would take many minutes over the usual loops.
    traffic.rounds = &[20, 50, 500, 9_000];
    let mut blocks = Vec::new();
    // The block of 600 takes the transaction trie past its one-byte keys.
    for count in [40; 30].into_iter().chain([0, 0, 600, 1, 40]) {
        traffic.play(&mut chain, count);
        if count == 1 {
            burn_gas(&mut chain);
        }
        let block = chain.block();
        blocks.push(json!({
            "header": block.header,
            "hash": block.hash(),
            "transactions": block.txs.iter().map(|tx| &tx.raw).collect::<Vec<_>>(),
            "legs": block.legs.iter().map(|tx| tx.legs.len()).sum::<usize>(),
            "drops": denials(&block),
            "withdrawals": Bytes::from(alloy_rlp::encode(Vec::from_iter(block.withdrawal))),
        }));
    }
    let sample = json!({
        "chainId": chain.params.chain_id,
        "genesis": genesis.header,
        "accounts": accounts(&genesis),
        "blocks": blocks,
    });
    std::fs::write(std::env::var("KESTREL_SAMPLE").unwrap(), sample.to_string()).unwrap();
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
fn accounts(genesis: &Block) -> BTreeMap<Address, Value> {
    let wallets = WALLETS.map(|wallet| wallet.address);
    let slots = [[U256::ZERO, U256::ONE].as_slice(), &wallets.map(token_balance_slot)].concat();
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
        let storage: BTreeMap<_, _> = storage.collect();
        let code = genesis.code(address);
        (
            address,
            json!({ "nonce": account.nonce, "balance": account.balance, "code": code, "storage": storage }),
        )
    };
    wallets.into_iter().chain(contracts).chain(apps::POOLS).map(describe).collect()
}
