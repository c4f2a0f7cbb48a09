//! Blocks, receipts, logs, state and calls, as wallets read them.

use alloy_consensus::{BlockBody, TxEnvelope, proofs};
use alloy_primitives::{B256, Bytes, TxKind, U256, keccak256};
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::{Block, EIP1186AccountProofResponse, TransactionReceipt};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{self, BALANCE};
use kestrel_chain::token_balance_slot;
use kestrel_protocol::{Reason, gateway, genesis::BulkWallets};
use serde_json::{Value, from_value, json};

use crate::world::{PAYEE, World, alice, bob, hex, withdrawal};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_and_its_receipts_hash_to_the_roots_in_its_header() {
    let (world, rpc) = World::start().await;
    let txs = [alice().pay_token(0, PAYEE, 3), alice().pay(1, PAYEE, 1), withdrawal(bob(), 0)];
    for tx in &txs {
        rpc.send(tx).await;
    }
    let open = rpc.call("eth_getTransactionByHash", json!([txs[2].hash])).await;
    assert_eq!((&open["from"], &open["blockNumber"]), (&json!(bob().address), &Value::Null));
    let sealed = world.finalize(&rpc).await;

    let block: Block =
        from_value(rpc.call("eth_getBlockByHash", json!([sealed.hash(), true])).await).unwrap();
    assert_eq!(block.header.inner.hash_slow(), sealed.hash());
    let size = block.header.size.unwrap();
    let consensus = block.into_consensus().map_transactions(|tx| tx.into_inner());
    let body: &BlockBody<TxEnvelope> = &consensus.body;
    assert_eq!(
        proofs::calculate_transaction_root(&body.transactions),
        sealed.header.transactions_root
    );
    assert_eq!(size.to::<usize>(), consensus.length());

    let listed = rpc.call("eth_getBlockReceipts", json!(["latest"])).await;
    assert_eq!(listed[2], rpc.call("eth_getTransactionReceipt", json!([txs[2].hash])).await);
    assert_eq!(listed[2]["logs"][0]["logIndex"], hex(1));
    let receipts: Vec<TransactionReceipt> = from_value(listed).unwrap();
    let receipts: Vec<_> =
        receipts.into_iter().map(|r| r.inner.map_logs(|log| log.inner)).collect();
    assert_eq!(proofs::calculate_receipt_root(&receipts), sealed.header.receipts_root);

    let second = rpc.call("eth_getTransactionByBlockNumberAndIndex", json!(["0x1", "0x1"])).await;
    assert_eq!(second, rpc.call("eth_getTransactionByHash", json!([txs[1].hash])).await);
    assert_eq!(
        rpc.call("eth_getTransactionByBlockNumberAndIndex", json!(["0x1", "0x3"])).await,
        Value::Null
    );
    assert_eq!(rpc.call("eth_getBlockByNumber", json!(["0x2", false])).await, Value::Null);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn logs_come_by_search_by_filter_and_by_push_and_only_when_final() {
    let (world, rpc) = World::start().await;
    let of_token = json!({ "address": BulkWallets::TOKEN });
    let log_filter = rpc.call("eth_newFilter", json!([of_token])).await;
    let block_filter = rpc.call("eth_newBlockFilter", json!([])).await;
    let tx_filter = rpc.call("eth_newPendingTransactionFilter", json!([])).await;
    let mut pushed = rpc.subscribe("eth", json!(["logs", of_token])).await;
    let mut heads = rpc.subscribe("eth", json!(["newHeads"])).await;
    let changes = async |id: &Value| rpc.call("eth_getFilterChanges", json!([id])).await;

    let (leg, transfer) = (withdrawal(bob(), 0), alice().pay_token(0, PAYEE, 3));
    rpc.send(&leg).await;
    rpc.send(&transfer).await;
    let block = world.stores().propose();
    rpc.wait_for_status(&transfer, "proposed").await;
    assert_eq!(changes(&log_filter).await, json!([]));
    assert_eq!(changes(&tx_filter).await, json!([leg.hash, transfer.hash]));

    world.stores().commit(&block);
    assert_eq!(heads.next().await["hash"], json!(block.hash()));
    let log = pushed.next().await;
    assert_eq!((&log["transactionHash"], &log["logIndex"]), (&json!(transfer.hash), &hex(1)));
    assert_eq!(changes(&log_filter).await, json!([log]));
    assert_eq!(changes(&log_filter).await, json!([]));
    assert_eq!(changes(&block_filter).await, json!([block.hash()]));
    let by_topic = json!([{ "fromBlock": "earliest", "topics": [log["topics"][0]] }]);
    assert_eq!(rpc.call("eth_getLogs", by_topic).await, json!([log]));
    assert_eq!(rpc.call("eth_getLogs", json!([{ "blockHash": block.hash() }])).await[1], log);

    assert_eq!(
        rpc.error("eth_getLogs", json!([{ "toBlock": "0x2" }])).await["data"]["field"],
        "toBlock"
    );
    assert_eq!(rpc.error("eth_getLogs", json!([{ "blockHash": leg.hash }])).await["code"], -32001);
    assert_eq!(rpc.call("eth_uninstallFilter", json!([log_filter])).await, true);
    assert_eq!(rpc.error("eth_getFilterChanges", json!([log_filter])).await["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recent_state_is_readable_and_provable_and_older_state_is_a_clear_error() {
    let (world, rpc) = World::start().await;
    let wallet = alice();
    for nonce in 0..135 {
        world.stores().append(wallet.pay(nonce, PAYEE, 1));
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    rpc.wait_for("kestrel_getPipeline", json!([]), |p| p["head"]["number"] == hex(135)).await;
    world.stores().append(wallet.pay(135, PAYEE, 1));
    for (block, balance) in [(hex(100), 100), (json!("latest"), 135), (json!("pending"), 136)] {
        assert_eq!(rpc.call("eth_getBalance", json!([PAYEE, block])).await, hex(balance));
    }
    assert_eq!(rpc.error("eth_getBalance", json!([PAYEE, hex(1)])).await["code"], -32002);
    assert_eq!(rpc.error("eth_getBalance", json!([PAYEE, hex(136)])).await["code"], -32001);
    let first = wallet.pay(0, PAYEE, 1);
    assert_eq!(
        rpc.call("eth_getTransactionReceipt", json!([first.hash])).await["blockNumber"],
        hex(1)
    );

    let slot = kestrel_chain::token_balance_slot(wallet.address);
    let proof = rpc.call("eth_getProof", json!([BulkWallets::TOKEN, [slot], hex(100)])).await;
    let proof: EIP1186AccountProofResponse = from_value(proof).unwrap();
    let header = rpc.call("eth_getBlockByNumber", json!([hex(100), false])).await;
    assert_eq!(json!(keccak256(&proof.account_proof[0])), header["stateRoot"]);
    assert_eq!(keccak256(&proof.storage_proof[0].proof[0]), proof.storage_hash);
    assert_eq!(proof.storage_proof[0].value.to::<u128>(), BALANCE);

    let history = rpc.call("eth_feeHistory", json!([200, hex(135), [50]])).await;
    assert_eq!(
        (&history["oldestBlock"], &history["reward"][0]),
        (&hex(0), &json!([hex(1_000_000_000)]))
    );
    assert_eq!(history["baseFeePerGas"].as_array().unwrap().len(), 137);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_sees_accepted_transactions_and_says_why_it_fails() {
    let (world, rpc) = World::start().await;
    let newcomer = testing::Wallet::new(99);
    let spend = json!({ "from": newcomer.address, "to": PAYEE, "value": "0x5" });
    assert_eq!(rpc.error("eth_estimateGas", json!([spend])).await["code"], -32000);
    world.stores().append(alice().pay(0, newcomer.address, 5));
    assert_eq!(rpc.call("eth_estimateGas", json!([spend])).await, hex(21_000));
    assert_eq!(rpc.error("eth_call", json!([spend])).await["code"], -32000);

    let input = Bytes::from(testing::withdraw_input(keccak256("ref"), keccak256("id"), "bank-02"));
    let leg = |value| json!([{ "from": bob().address, "to": gateway::ADDRESS, "value": value, "data": input }]);
    rpc.call("eth_estimateGas", leg("0x5")).await;
    world.stores().leg_check = Some(Reason::AllocationExpired);
    assert_eq!(
        rpc.error("eth_estimateGas", leg("0x5")).await["data"]["reason"],
        "allocation_expired"
    );
    let reverted = rpc.error("eth_call", leg("0x0")).await;
    assert_eq!(reverted["code"], 3);
    assert!(from_value::<Bytes>(reverted["data"].clone()).unwrap().len() >= 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_access_list_names_the_slots_that_a_call_reaches_and_the_gas_that_it_then_uses() {
    let (world, rpc) = World::start().await;
    let token = BulkWallets::TOKEN;
    let input = testing::transferCall { to: PAYEE, value: U256::ONE }.abi_encode();
    let call =
        json!([{ "from": alice().address, "to": token, "data": Bytes::from(input.clone()) }]);
    let listed = rpc.call("eth_createAccessList", call).await;
    let mut slots = [alice().address, PAYEE].map(|owner| B256::from(token_balance_slot(owner)));
    slots.sort();
    assert_eq!(listed["accessList"], json!([{ "address": token, "storageKeys": slots }]));

    let mut tx = testing::unsigned(0, token.into(), 0, input);
    tx.access_list = from_value(listed["accessList"].clone()).unwrap();
    rpc.send(&alice().sign(tx)).await;
    assert_eq!(hex(world.finalize(&rpc).await.header.gas_used), listed["gasUsed"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_of_several_pages_keeps_its_order() {
    let (world, rpc) = World::start().await;
    let txs: Vec<_> = (0..2_100).map(|nonce| alice().pay(nonce, PAYEE, 1)).collect();
    for tx in &txs {
        world.stores().append(tx.clone());
    }
    world.finalize(&rpc).await;
    let block = rpc.call("eth_getBlockByNumber", json!(["latest", true])).await;
    let receipts = rpc.call("eth_getBlockReceipts", json!(["latest"])).await;
    for (list, hash) in [(&block["transactions"], "hash"), (&receipts, "transactionHash")] {
        let found =
            list.as_array().unwrap().iter().map(|tx| json!([tx["transactionIndex"], tx[hash]]));
        assert!(found.eq((0..).zip(&txs).map(|(index, tx)| json!([hex(index), tx.hash]))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipts_and_the_withdrawal_account_for_every_wei_of_a_fee() {
    let (world, rpc) = World::start().await;
    // An invalid opcode uses all the gas, so ten of these burn over a gwei of base fees.
    let burn = |wallet: testing::Wallet, nonce| {
        let mut tx = testing::unsigned(nonce, TxKind::Create, 0, vec![0xfe]);
        (tx.gas_limit, tx.max_fee_per_gas) = (testing::params().limits.tx_gas, 2_000_000_000);
        wallet.sign(tx)
    };
    let wallets = [alice(), bob()];
    let txs: Vec<_> = (0..10).map(|index| burn(wallets[index % 2], index as u64 / 2)).collect();
    for tx in &txs {
        world.stores().append(tx.clone());
    }
    let sealed = world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;

    let block: Block =
        from_value(rpc.call("eth_getBlockByNumber", json!(["0x1", true])).await).unwrap();
    assert_eq!((block.header.base_fee_per_gas, block.transactions.len()), (Some(7), 10));
    let withdrawals = block.withdrawals.clone().unwrap();
    assert_eq!((withdrawals[0].address, withdrawals[0].amount), (testing::OPERATOR, 1));
    assert_eq!(
        Some(proofs::calculate_withdrawals_root(&withdrawals)),
        sealed.header.withdrawals_root
    );
    let size = block.header.size.unwrap().to::<usize>();
    assert_eq!(size, block.into_consensus().map_transactions(|tx| tx.into_inner()).length());

    let receipt = rpc.call("eth_getTransactionReceipt", json!([txs[0].hash])).await;
    let receipt: TransactionReceipt = from_value(receipt).unwrap();
    assert_eq!(receipt.effective_gas_price, 1_000_000_007);
    let left = BALANCE - 5 * receipt.effective_gas_price * u128::from(receipt.gas_used);
    let balance = rpc.call("eth_getBalance", json!([alice().address, "latest"])).await;
    assert_eq!(balance, json!(U256::from(left)));
}
