//! An rpc node keeps a window of block results, and answers for older ones from the archive.

use std::{fs, path::PathBuf, sync::Arc};

use alloy_primitives::{Address, B256, U64};
use futures::future::join_all;
use kestrel::wallet::DEV_KEYS;
use kestrel_chain::testing::Wallet;
use kestrel_protocol::{gateway, genesis::COIN, log::SignedTx};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};

use crate::{
    archiving::{files_under, flip_a_bit, until_status_says, wipe},
    forging::append,
    harness::{Devnet, coins, eventually, outcome, pay},
};

const PAYEE: Address = Address::repeat_byte(0xaa);
const KNOWN: &str = "already known";
const STATUS: &str = "kestrel_getTransactionStatus";

/// Asks one rpc node, once. An error is its code, and its `data`.
async fn ask(
    net: &Devnet,
    node: usize,
    method: &str,
    params: Value,
) -> Result<Value, (i64, Value)> {
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let reply = http.post(&net.client.cluster.rpc[node]).json(&request).send().await.unwrap();
    let mut reply: Value = reply.json().await.unwrap();
    match reply["error"]["code"].as_i64() {
        Some(code) if reply["error"]["message"].as_str().unwrap().starts_with(KNOWN) => {
            Err((code, json!({ KNOWN: reply["error"]["data"] })))
        }
        Some(code) => Err((code, reply["error"]["data"].take())),
        None => Ok(reply["result"].take()),
    }
}

async fn send(net: &Devnet, node: usize, tx: &SignedTx) -> Result<Value, (i64, Value)> {
    ask(net, node, "eth_sendRawTransaction", json!([tx.raw])).await
}

/// Transactions that ended in the chain's first blocks.
struct Old {
    paid: SignedTx,
    settled: SignedTx,
    /// Refused, and its nonce is still free.
    refused: SignedTx,
    /// Refused, and another transaction has since taken its nonce.
    replaced: SignedTx,
    block: Value,
}

impl Old {
    async fn make(net: &Devnet) -> Self {
        let [one, two, three, four] = [0, 1, 2, 3].map(Wallet::new);
        let allocation = net.client.live_allocation(0, 1, coins(5)).await.unwrap();
        let withdraw = |wallet: Wallet, from| wallet.withdraw(0, B256::ZERO, from, "bank-02", COIN);
        let (paid, settled) = (one.pay(0, PAYEE, COIN), withdraw(two, allocation));
        let [refused, replaced] = [three, four].map(|it| withdraw(it, B256::repeat_byte(7)));
        let (mut statuses, mut block) = (Vec::new(), Value::Null);
        for tx in [&paid, &refused, &replaced, &four.pay(0, PAYEE, COIN), &settled] {
            send(net, 0, tx).await.unwrap();
            let outcome = outcome(&net.client, tx.hash).await;
            statuses.push(outcome.status);
            block = json!(outcome.block_number);
        }
        assert_eq!(statuses, ["finalized", "refused", "refused", "finalized", "finalized"]);
        Self { paid, settled, refused, replaced, block }
    }

    fn number(&self) -> u64 {
        serde_json::from_value::<U64>(self.block.clone()).unwrap().to()
    }

    fn txs(&self) -> [&SignedTx; 4] {
        [&self.paid, &self.settled, &self.refused, &self.replaced]
    }

    /// All that a node says of them, and of things that never were.
    async fn answers(&self, net: &Devnet, node: usize) -> Result<Vec<Value>, (i64, Value)> {
        let (mut answers, never) = (Vec::new(), B256::repeat_byte(9));
        for hash in self.txs().map(|tx| tx.hash).into_iter().chain([never]) {
            for method in [STATUS, "eth_getTransactionReceipt", "eth_getTransactionByHash"] {
                answers.push(ask(net, node, method, json!([hash])).await?);
            }
        }
        let ids = self.txs().map(|tx| gateway::withdrawal_id(7447, tx.sender, B256::ZERO));
        for id in ids {
            // A node cannot tell that an ID is unpaid while it cannot check Harrowgate's head.
            let status = async || {
                let answer = ask(net, node, "kestrel_getWithdrawalStatus", json!([id])).await;
                (!format!("{answer:?}").contains("cannot check Harrowgate")).then_some(answer)
            };
            answers.push(eventually("a withdrawal's status", status).await?);
        }
        let block = ask(net, node, "eth_getBlockByNumber", json!([self.block, true])).await?;
        for (method, params) in [
            ("eth_getBlockByHash", json!([block["hash"], false])),
            ("eth_getBlockByHash", json!([never, false])),
            ("eth_getBlockReceipts", json!([self.block])),
            ("eth_getLogs", json!([{ "fromBlock": "0x0", "toBlock": self.block }])),
        ] {
            answers.push(ask(net, node, method, params).await?);
        }
        answers.push(block);
        Ok(answers)
    }

    /// Waits until the node's disk has neither them nor the part of the index that leads to them.
    async fn until_dropped(&self, net: &Devnet, name: &str) {
        let first_of = |folder: &str| {
            let folder = net.node(name).data_dir.join("history").join(folder);
            let first = files_under(&folder).into_iter().next()?;
            let mut names = first.strip_prefix(folder).ok()?.to_str()?.split('/');
            names.find(|it| it.contains('-')).unwrap_or(first.file_name()?.to_str()?)[..12]
                .parse()
                .ok()
        };
        let is_dropped =
            || ["blocks", "index"].iter().all(|it| first_of(it) > Some(self.number() + 8));
        eventually("old blocks go", async || is_dropped().then_some(())).await;
    }

    /// Each resend gets its first outcome, and another transaction at a spent nonce is told so.
    async fn resend(&self, net: &Devnet, node: usize) {
        for tx in [&self.paid, &self.settled] {
            assert_eq!(send(net, node, tx).await, Err((-32010, json!({ KNOWN: tx.hash }))));
        }
        for tx in [&self.refused, &self.replaced] {
            let (_, data) = send(net, node, tx).await.unwrap_err();
            assert_eq!(data["refusalReason"], "allocation_missing");
        }
        let (_, data) = send(net, node, &Wallet::new(0).pay(0, PAYEE, 1)).await.unwrap_err();
        assert_eq!(data["reason"], "nonce_too_low");
    }

    async fn until_answered(&self, net: &Devnet, node: usize) -> Vec<Value> {
        eventually("the old answers", async || self.answers(net, node).await.ok()).await
    }

    /// Without the archive a node cannot tell, and fresh payments go on.
    async fn assert_cannot_tell(&self, net: &Devnet) {
        for hash in [self.paid.hash, self.replaced.hash, B256::repeat_byte(8)] {
            for method in [STATUS, "eth_getTransactionReceipt"] {
                assert_eq!(ask(net, 0, method, json!([hash])).await.unwrap_err().0, -32002);
            }
        }
        for tx in self.txs().into_iter().chain([&Wallet::new(0).pay(0, PAYEE, 2)]) {
            assert_eq!(send(net, 0, tx).await, Err((-32010, json!(tx.hash))));
        }
        let fresh = pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
        for node in 0..2 {
            let receipt = ask(net, node, "eth_getTransactionReceipt", json!([fresh])).await;
            assert_eq!(receipt.unwrap()["status"], "0x1");
        }
    }
}

/// It forgets all that it has read.
async fn restart(net: &mut Devnet, name: &str) {
    net.kill(name).await;
    net.restart(name);
    net.until_ready(name).await;
}

#[tokio::test]
async fn each_hash_keeps_its_first_outcome_past_the_window_whatever_becomes_of_the_archive() {
    let mut net = Devnet::start(&["--retain", "30s"]).await;
    let [archive, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    // The second node sleeps through it all, so the client must not wait for it.
    net.signal("rpc-2", Signal::SIGSTOP);
    let both = net.client.cluster.clone();
    Arc::make_mut(&mut net.client.cluster).rpc.truncate(1);
    let old = Old::make(&net).await;
    let before = old.answers(&net, 0).await.unwrap();
    old.until_dropped(&net, "rpc-1").await;
    restart(&mut net, "rpc-1").await;
    assert_eq!(old.answers(&net, 0).await.unwrap(), before);
    old.resend(&net, 0).await;

    // It wakes to the same bytes, which are new to it. A broken node logs them too, unchecked.
    net.client.cluster = both;
    let wake = async {
        append(&net.acting_as("rpc-2"), &old.txs().map(Clone::clone)).await;
        net.signal("rpc-2", Signal::SIGCONT);
    };
    tokio::join!(join_all(old.txs().map(|tx| send(&net, 1, tx))), wake);
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    for node in 0..2 {
        assert_eq!(old.until_answered(&net, node).await, before);
        old.resend(&net, node).await;
    }
    let balance = ask(&net, 0, "eth_getBalance", json!([PAYEE, "latest"])).await;
    assert_eq!(balance, Ok(json!(coins(2))));

    fs::rename(&archive, &away).unwrap();
    restart(&mut net, "rpc-1").await;
    until_status_says(&net, "rpc-1 cannot archive its history").await;
    append(&net.acting_as("rpc-2"), &old.txs().map(Clone::clone)).await;
    old.assert_cannot_tell(&net).await;
    fs::rename(&away, &archive).unwrap();
    assert_eq!(old.until_answered(&net, 0).await, before);

    // A node that has lost its disk fetches only what its catalog in the archive lacks.
    wipe(&mut net, "rpc-1").await;
    assert_eq!(old.until_answered(&net, 0).await, before);
    let log = fs::read_to_string(net.node("rpc-1").log_file()).unwrap();
    assert!(log.contains("took back its catalog"));

    // Nobody reads this block, and the scrub finds it.
    let is_block = |path: &PathBuf| path.to_string_lossy().contains("/history/blocks/");
    let mut blocks = files_under(&archive).into_iter().filter(is_block);
    let unread = blocks.nth(old.number() as usize + 1).unwrap();
    let whole = fs::read(&unread).unwrap();
    flip_a_bit(&unread);
    until_status_says(&net, unread.file_name().unwrap().to_str().unwrap()).await;
    fs::write(unread, whole).unwrap();

    // So does an audit, although the node's head is right.
    let name = format!("/{:012}-", old.number());
    let is_old = |path: &PathBuf| is_block(path) && path.to_string_lossy().contains(&name);
    for path in files_under(&archive).into_iter().filter(is_old) {
        fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|it| it ^ 1))).unwrap();
    }
    restart(&mut net, "rpc-1").await;
    let audit = net.run(&["audit"]).await;
    let lost = format!("Cannot read blocks from {} at {}", old.number(), net.client.cluster.rpc[0]);
    assert!(audit.code == Some(2) && audit.stdout.contains(&lost), "{audit:#?}");
    assert!(!net.home().join(".kestrel/audit.point").exists());
}

#[tokio::test]
async fn status_fails_while_it_names_a_lost_block_of_an_rpc_nodes_history() {
    let net = Devnet::start(&["--retain", "30s"]).await;
    let old = Old::make(&net).await;
    for name in ["rpc-1", "rpc-2"] {
        old.until_dropped(&net, name).await;
    }
    let is_block = |path: &PathBuf| path.to_string_lossy().contains("/history/blocks/");
    let archived = files_under(&net.home().join(".kestrel/archive"));
    let lost = archived.into_iter().filter(is_block).nth(old.number() as usize).unwrap();
    let (bytes, name) = (fs::read(&lost).unwrap(), lost.file_name().unwrap().to_str().unwrap());
    fs::remove_file(&lost).unwrap();
    let names_it =
        async || Some(net.run(&["status", "--json"]).await).filter(|ran| ran.stdout.contains(name));
    let ran = eventually("the report of the lost block", names_it).await;
    let report: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert_eq!((ran.code, &report["unrestorable"]), (Some(1), &json!(true)));

    fs::write(&lost, bytes).unwrap();
    let passes = async || (net.run(&["status"]).await.code == Some(0)).then_some(());
    eventually("status to pass", passes).await;
}

#[tokio::test]
#[ignore = "needs the S3 server that tests/s3/run starts"]
async fn a_bucket_serves_what_the_rpc_nodes_have_dropped() {
    let mut net = Devnet::start(&["--retain", "30s", "--archive", "s3://kestrel/results"]).await;
    let old = Old::make(&net).await;
    let before = old.answers(&net, 0).await.unwrap();
    old.until_dropped(&net, "rpc-1").await;
    wipe(&mut net, "rpc-1").await;
    assert_eq!(old.until_answered(&net, 0).await, before);
    old.resend(&net, 0).await;

    restart(&mut net, "rpc-1").await;
    let server = std::env::var("S3_SERVER_PID").unwrap().parse().map(Pid::from_raw).unwrap();
    kill(server, Signal::SIGSTOP).unwrap();
    old.assert_cannot_tell(&net).await;
    kill(server, Signal::SIGCONT).unwrap();
    assert_eq!(old.until_answered(&net, 0).await, before);
}
