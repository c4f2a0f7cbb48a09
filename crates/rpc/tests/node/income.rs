//! How a payee hears of its money: references, the end cursor, the subscription, and retention.

use std::time::Duration;

use alloy_primitives::{B256, U256};
use alloy_sol_types::{SolCall, sol};
use kestrel_chain::testing::{self, LIVE, unsigned};
use kestrel_protocol::{gateway, genesis::BulkWallets, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Pushes, Rpc, World, alice, bob, hex, until};

sol!(function transfer(address to, uint256 amount););

const TRANSFERS: &str = "kestrel_getTransfers";

async fn indexing(world: &World, name: &str, retain: Option<Duration>) -> Rpc {
    let mut node = world.open(name).await;
    (node.keeps_wallet_index, node.wallet_index_retain) = (true, retain);
    world.run(node).ready().await
}

async fn start() -> (World, Rpc) {
    let world = World::new(testing::params()).await;
    let rpc = indexing(&world, "rpc-1", None).await;
    (world, rpc)
}

/// Gives the block's number.
fn commit(world: &World, txs: impl IntoIterator<Item = SignedTx>) -> u64 {
    let mut stores = world.stores();
    txs.into_iter().for_each(|tx| _ = stores.append(tx));
    let block = stores.propose();
    stores.commit(&block);
    block.header.number
}

/// Waits until the index has block `number`.
async fn indexed(rpc: &Rpc, number: u64) {
    let has_it = |page: &Value| page["throughBlock"] == hex(number);
    rpc.wait_for(TRANSFERS, json!([{ "address": PAYEE }]), has_it).await;
}

fn of_payee(mut query: Value) -> Value {
    query["address"] = json!(PAYEE);
    json!([query])
}

fn amounts(page: &Value) -> Vec<u64> {
    let amount = |it: &Value| serde_json::from_value::<U256>(it["amount"].clone()).unwrap().to();
    page["transfers"].as_array().unwrap().iter().map(amount).collect()
}

async fn hear(pushes: &mut Pushes, count: usize) -> (Vec<u64>, Value) {
    let (mut heard, mut cursor) = (Vec::new(), Value::Null);
    while heard.len() < count {
        let mut page = pushes.next().await;
        heard.extend(amounts(&page));
        cursor = page["endCursor"].take();
    }
    (heard, cursor)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_has_its_time_its_reference_and_its_leg() {
    let ((world, rpc), alice) = (start().await, alice());
    let with_data = |nonce, data: &[u8]| alice.sign(unsigned(nonce, PAYEE.into(), 1, data.into()));
    let token_call = transferCall { to: PAYEE, amount: U256::ONE }.abi_encode();
    let withdrawal = gateway::withdrawForCall {
        reference_: B256::ZERO,
        allocation: LIVE,
        recipient: "bank-02".into(),
        paymentReference: "rent".into(),
        beneficiary: "a customer".into(),
    };
    let txs = [
        with_data(0, "Müller =7".as_bytes()),
        with_data(1, b"two\nlines"),
        with_data(2, &[0xff]),
        with_data(3, &[b'x'; 141]),
        alice.sign(unsigned(4, BulkWallets::TOKEN.into(), 0, [&token_call[..], b"8"].concat())),
        alice.pay_token(5, PAYEE, 1),
        alice.sign(unsigned(6, gateway::ADDRESS.into(), 1, withdrawal.abi_encode())),
        alice.claim(7, B256::repeat_byte(9), 1),
    ];
    indexed(&rpc, commit(&world, txs)).await;
    let page = rpc.call(TRANSFERS, json!([{ "address": alice.address }])).await;
    let header = rpc.call("eth_getHeaderByNumber", json!(["0x1"])).await;
    let rows = page["transfers"].as_array().unwrap();
    assert!(rows.iter().all(|it| it["blockTimestamp"] == header["timestamp"]), "{page}");
    let references = json!(Vec::from_iter(rows.iter().map(|it| &it["reference"])));
    assert_eq!(references, json!(["Müller =7", null, null, null, "8", null, "rent", null]));
    let id = gateway::withdrawal_id(7447, alice.address, B256::ZERO);
    let legs = [6, 7].map(|at| [&rows[at]["withdrawalId"], &rows[at]["depositId"]]);
    assert_eq!(json!(legs), json!([[id, null], [null, B256::repeat_byte(9)]]));
    for (direction, count) in [("in", 1), ("out", 7)] {
        let query = json!([{ "address": alice.address, "direction": direction }]);
        assert_eq!(amounts(&rpc.call(TRANSFERS, query).await).len(), count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_end_cursor_goes_on_from_any_page_but_only_on_its_own_chain() {
    let ((world, rpc), (other_world, other)) = tokio::join!(start(), start());
    let page = async |query| rpc.call(TRANSFERS, of_payee(query)).await;
    let mut cursors = vec![page(json!({})).await["endCursor"].take()];
    for number in 1..=3 {
        let nonces = [0, 1].map(|it| 2 * (number - 1) + it);
        commit(&world, nonces.map(|nonce| alice().pay(nonce, PAYEE, u128::from(nonce) + 1)));
        indexed(&rpc, number).await;
        for amount in nonces.map(|nonce| nonce + 1) {
            let mut next = page(json!({ "cursor": cursors.last(), "limit": 1 })).await;
            assert_eq!((amounts(&next), next["cursor"].is_null()), (vec![amount], amount % 2 == 0));
            cursors.push(next["endCursor"].take());
        }
        commit(&other_world, [bob().pay(number - 1, PAYEE, 1)]);
    }
    for (seen, cursor) in (0..).zip(&cursors) {
        assert_eq!(amounts(&page(json!({ "cursor": cursor })).await), Vec::from_iter(seen + 1..=6));
    }
    assert_eq!(amounts(&page(json!({ "fromBlock": "0x2" })).await), [3, 4, 5, 6]);
    assert_eq!(amounts(&page(json!({ "fromBlock": 3, "cursor": cursors[1] })).await), [5, 6]);
    assert_eq!(amounts(&page(json!({ "fromBlock": 3, "newestFirst": true })).await), [6, 5]);
    assert!(amounts(&page(json!({ "fromBlock": u64::MAX })).await).is_empty());

    indexed(&other, 3).await;
    let mut wrong = Vec::from_iter(cursors[1..].iter().map(|it| (&other, json!({ "cursor": it }))));
    wrong.push((&rpc, json!({ "cursor": cursors[2], "newestFirst": true })));
    wrong.push((&rpc, json!({ "cursor": format!("0x{}", "ff".repeat(16)) })));
    for (node, query) in wrong {
        assert_eq!(node.error(TRANSFERS, of_payee(query)).await["data"]["field"], "cursor");
    }
    for (query, field) in [
        (json!({ "address": bob().address, "cursor": cursors[2] }), "cursor"),
        (json!({ "address": PAYEE, "bank": PAYEE }), "address"),
        (json!({ "bank": PAYEE }), "bank"),
        (json!({ "address": PAYEE, "direction": "both" }), "direction"),
        (json!({ "address": PAYEE, "fromBlock": "soon" }), "fromBlock"),
    ] {
        assert_eq!(rpc.error(TRANSFERS, json!([query])).await["data"]["field"], field, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscription_gives_each_transfer_once_though_the_node_behind_its_front_goes() {
    let world = World::new(testing::params()).await;
    let _plain = world.launch("rpc-2").await.ready().await;
    let rpc = indexing(&world, "rpc-1", None).await;
    let pay = |nonces: std::ops::Range<u64>| {
        commit(&world, nonces.map(|nonce| alice().pay(nonce, PAYEE, u128::from(nonce) + 1)))
    };
    indexed(&rpc, pay(0..1)).await;
    let (front, query) = (world.front("front-1", 2).await, json!({ "address": PAYEE, "limit": 2 }));
    let mut pushes = front.subscribe("kestrel", json!(["transfers", query])).await;
    let start = pushes.next().await;
    assert!(amounts(&start).is_empty());
    pay(1..6);
    assert_eq!(hear(&mut pushes, 5).await.0, [2, 3, 4, 5, 6]);

    let spare = indexing(&world, "rpc-3", None).await;
    indexed(&spare, 2).await;
    until(async || front.detail("asks").to_string().contains("rpc-3")).await;
    rpc.stop().await;
    pay(6..9);
    let (heard, cursor) = hear(&mut pushes, 3).await;
    assert_eq!(heard, [7, 8, 9]);

    pay(9..10);
    for (cursor, expected) in [(&start["endCursor"], 2..=10), (&cursor, 10..=10)] {
        let resumed = json!(["transfers", { "address": PAYEE, "cursor": cursor }]);
        let (mut pushes, expected) = (spare.subscribe("kestrel", resumed).await, expected);
        assert_eq!(hear(&mut pushes, expected.clone().count()).await.0, Vec::from_iter(expected));
    }
    let foreign = json!(["transfers", { "address": bob().address, "cursor": cursor }]);
    assert!(front.try_subscribe("kestrel", foreign).await.is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_with_a_retention_time_says_what_it_lacks_and_calls_no_old_payment_refused() {
    // A block takes 2 s, so 30 are kept.
    let (world, retain) = (World::new(testing::params()).await, Some(Duration::from_secs(60)));
    let rpc = indexing(&world, "rpc-1", retain).await;
    let old = bob().pay(0, PAYEE, 1);
    indexed(&rpc, commit(&world, [old.clone()])).await;
    let first = rpc.call(TRANSFERS, of_payee(json!({}))).await["endCursor"].take();
    let idle = json!([{ "address": testing::OPERATOR }]);
    (0..59)
        .for_each(|nonce| _ = commit(&world, [alice().pay(nonce, PAYEE, u128::from(nonce) + 2)]));
    indexed(&rpc, 60).await;
    let recent = rpc.call(TRANSFERS, idle.clone()).await["endCursor"].take();
    rpc.wait_for(TRANSFERS, idle, |page| page["oldestBlock"] != hex(1)).await;
    // Its payment is made, and this copy is refused for its nonce.
    commit(&world, [old]);
    indexed(&rpc, 61).await;
    // A node that starts with no index derives only what it will keep.
    world.checkpoint(&rpc).await;
    let mut rpc = rpc;
    for is_derived in [false, true] {
        if is_derived {
            rpc.stop().await;
            std::fs::remove_dir_all(world.data_dir("rpc-1").join("history/wallet-index")).unwrap();
            rpc = indexing(&world, "rpc-1", retain).await;
        }
        indexed(&rpc, 62).await;
        let page = rpc.call(TRANSFERS, of_payee(json!({}))).await;
        let oldest = serde_json::from_value::<U256>(page["oldestBlock"].clone()).unwrap().to();
        assert!((3..=32).contains(&oldest), "{oldest}");
        assert_eq!(amounts(&page), Vec::from_iter(oldest..=60));
        for query in [json!({ "fromBlock": oldest - 1 }), json!({ "cursor": first })] {
            let error = rpc.error(TRANSFERS, of_payee(query)).await;
            assert!(error["code"] == -32002 && error.to_string().contains("no longer"), "{error}");
        }
        rpc.call(TRANSFERS, json!([{ "address": testing::OPERATOR, "cursor": recent }])).await;
        let sent = json!([{ "sender": bob().address }]);
        let sent = rpc.call("kestrel_getTransactionsBySender", sent).await;
        assert_eq!(sent["transactions"], json!([]));
    }
}
