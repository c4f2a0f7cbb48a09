//! What the URL for wallets answers otherwise than the node's own.

use serde_json::{Value, json};

use crate::{
    holding::at_wallet_url,
    world::{PAYEE, World, alice, request},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_list_their_transactions_only_at_the_nodes_own_url() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    let hash = world.finalize(&rpc).await.hash();
    for node in [&rpc, &front] {
        for (method, params) in [
            ("eth_getBlockByNumber", json!(["0x1", true])),
            ("eth_getBlockByNumber", json!(["latest", false])),
            ("eth_getBlockByHash", json!([hash, true])),
        ] {
            let mut block = node.call(method, params.clone()).await;
            assert_eq!(block["transactions"].as_array().unwrap().len(), 1);
            assert_eq!(block.get("transactionsOmitted"), None);
            (block["transactions"], block["transactionsOmitted"]) = (json!([]), json!(true));
            block.as_object_mut().unwrap().remove("withdrawals");
            assert_eq!(at_wallet_url(node, request(0, method, params)).await["result"], block);
        }
        let next = request(0, "eth_getBlockByNumber", json!(["0x2", true]));
        assert_eq!(at_wallet_url(node, next).await.get("result"), Some(&Value::Null));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_nodes_own_url_makes_filters_of_logs() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    for node in [&rpc, &front] {
        let declined = at_wallet_url(node, request(0, "eth_newFilter", json!([{}]))).await;
        assert_eq!(declined["error"]["code"], -32601);
        let message = declined["error"]["message"].as_str().unwrap();
        assert!(!message.contains("does not exist"), "ethers would report events twice");
        assert!(node.call("eth_newFilter", json!([{}])).await.is_string());
    }
}
