//! A wallet's transactions and transfers, by pages.

use std::collections::HashSet;

use alloy_primitives::{Address, U256};
use kestrel_chain::{Block, StateView, token_balance_slot};
use kestrel_protocol::{Reason, genesis::BulkWallets};
use serde_json::{Value, from_value, json};

use crate::{
    reference::RandomChain,
    world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal},
};

const SENT: [&str; 3] = ["kestrel_getTransactionsBySender", "sender", "transactions"];
const TRANSFERS: [&str; 3] = ["kestrel_getTransfers", "address", "transfers"];

async fn list(
    rpc: &Rpc,
    [method, key, field]: [&str; 3],
    at: Address,
    mut query: Value,
) -> Vec<Value> {
    let mut entries = Vec::new();
    query[key] = json!(at);
    loop {
        let mut page = rpc.call(method, json!([query])).await;
        entries.append(page[field].as_array_mut().unwrap());
        query["cursor"] = page["cursor"].take();
        if query["cursor"].is_null() {
            return entries;
        }
    }
}

fn amount(value: &Value) -> U256 {
    from_value(value.clone()).unwrap()
}

/// What these transfers of coin, or of a token, have brought `wallet`, modulo 2^256.
fn gain(transfers: &[Value], wallet: Address, token: Option<Address>) -> U256 {
    let sum = |side: &str| -> U256 {
        let is_it = |it: &&Value| it["token"] == json!(token) && it[side] == json!(wallet);
        transfers.iter().filter(is_it).map(|it| amount(&it["amount"])).sum()
    };
    sum("to").wrapping_sub(sum("from"))
}

/// Each hash's first outcome, in the order of execution.
fn outcomes_of(sender: Address, blocks: &[std::sync::Arc<Block>]) -> Vec<Value> {
    let (mut seen, mut all) = (HashSet::new(), Vec::new());
    for block in blocks {
        let refused =
            block.refusals.iter().map(|it| (it.included_before.unwrap(), &it.tx, "refused"));
        let included = (0..).zip(&block.txs).map(|(index, tx)| (index, tx, "finalized"));
        let mut ended = Vec::from_iter(refused.chain(included).filter(|it| it.1.sender == sender));
        ended.sort_by_key(|it| it.0);
        ended.retain(|it| seen.insert(it.1.hash));
        all.extend(ended.iter().map(|it| json!([it.1.hash, it.2, hex(block.header.number)])));
    }
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_wallets_transfers_and_fees_add_up_to_its_balance_on_random_traffic() {
    for seed in 0..3 {
        let mut chain = RandomChain::new(seed).await;
        let rpc = chain.launch("rpc-1").await;
        chain.grow(12, 40);
        chain.until_recorded(&rpc).await;
        let (first, last) = (&chain.blocks[0], chain.blocks.last().unwrap());
        for wallet in chain.addresses().into_iter().filter(|it| *it != first.params.operator) {
            let transfers = list(&rpc, TRANSFERS, wallet, json!({ "limit": 30 })).await;
            let sent = list(&rpc, SENT, wallet, json!({ "limit": 7 })).await;
            let fees: U256 = sent.iter().map(|it| amount(&it["fee"])).sum();
            let coin = first.account(wallet).balance + gain(&transfers, wallet, None) - fees;
            assert_eq!(coin, last.account(wallet).balance, "{wallet} in seed {seed}");
            let tokens =
                |block: &Block| block.storage(BulkWallets::TOKEN, token_balance_slot(wallet));
            assert_eq!(
                tokens(first) + gain(&transfers, wallet, Some(BulkWallets::TOKEN)),
                tokens(last)
            );
            let listed = sent.iter().map(|it| json!([it["hash"], it["status"], it["blockNumber"]]));
            assert_eq!(Vec::from_iter(listed), outcomes_of(wallet, &chain.blocks));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_has_refusals_and_no_later_copies_and_checks_its_query() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let mut node = world.open("rpc-1").await;
    node.keeps_wallet_index = true;
    let rpc = world.run(node).ready().await;
    assert!(list(&rpc, SENT, alice().address, json!({})).await.is_empty());
    let txs = [alice().pay(0, PAYEE, 5), withdrawal(alice(), 1), alice().pay_token(1, PAYEE, 3)];
    world.stores().deny(txs[1].hash, Reason::BankFrozen);
    for _copy in 0..2 {
        txs.iter().chain(&txs).for_each(|tx| _ = world.stores().append(tx.clone()));
        assert!(world.finalize(&rpc).await.refusals.len() > 1);
    }
    let ready = json!([{ "sender": alice().address }]);
    rpc.wait_for(SENT[0], ready, |page| page["throughBlock"] == hex(2)).await;
    let sent = list(&rpc, SENT, alice().address, json!({ "limit": 1 })).await;
    assert_eq!(
        Vec::from_iter(sent.iter().map(|it| it["hash"].clone())),
        txs.each_ref().map(|tx| json!(tx.hash))
    );
    let time = rpc.call("eth_getHeaderByNumber", json!(["0x1"])).await["timestamp"].take();
    let refused = json!({ "hash": txs[1].hash, "nonce": "0x1", "status": "refused",
        "reason": "bank_frozen", "blockNumber": "0x1", "blockTimestamp": time, "fee": "0x0" });
    assert_eq!((&sent[1], &sent[0]["result"]), (&refused, &json!("success")));
    let paid = list(&rpc, TRANSFERS, PAYEE, json!({ "limit": "0x1", "newestFirst": true })).await;
    let coin = json!({ "transactionHash": txs[0].hash, "blockNumber": "0x1", "blockTimestamp": time,
        "from": alice().address, "to": PAYEE, "amount": "0x5" });
    assert_eq!((paid.len(), &paid[0]["token"], &paid[1]), (2, &json!(BulkWallets::TOKEN), &coin));

    let first = rpc.call(SENT[0], json!([{ "sender": alice().address, "limit": 1 }])).await;
    for (query, field) in [
        (json!({}), "sender"),
        (json!({ "sender": "0x12" }), "sender"),
        (json!({ "sender": PAYEE, "limit": 0 }), "limit"),
        (json!({ "sender": PAYEE, "limit": 1_001 }), "limit"),
        (json!({ "sender": PAYEE, "cursor": "0x" }), "cursor"),
        (json!({ "sender": bob().address, "cursor": first["cursor"] }), "cursor"),
        (json!({ "sender": PAYEE, "after": 1 }), "query"),
    ] {
        assert_eq!(rpc.error(SENT[0], json!([query])).await["data"]["field"], field, "{query}");
    }
}
