//! The log takes an amended limit from Harrowgate by any replica that reaches it.

use kestrel_chain::testing::Wallet;
use kestrel_faults::{Control, Fault};
use kestrel_protocol::Role;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    amending::change,
    crowd::signal_all,
    harness::{Devnet, eventually},
};

const LEAST: u64 = 10_000;
const BATCH: u64 = 1_000;

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}

async fn gauge(net: &Devnet, node: &str, name: &str) -> u64 {
    eventually(name, async || {
        let reply = http().get(format!("{}/metrics", net.node(node).ops)).send().await.ok()?;
        let metrics = reply.text().await.ok()?;
        metrics.lines().find(|line| line.starts_with(name))?.rsplit(' ').next()?.parse().ok()
    })
    .await
}

/// Returns once this replica of the log has the limit.
async fn amend(net: &Devnet, replica: &str, records: u64) {
    change(net, &format!("amend --backlog-records {records}")).await;
    let limit = async || gauge(net, replica, "kestrel_log_backlog_limit_records").await;
    eventually("the log has the new limit", async || (limit().await == records).then_some(()))
        .await;
}

/// A send is repeated until the log has it, since a busy machine can shed some too.
async fn send_batch(net: &Devnet, wallet: Wallet) {
    let call = |nonce| {
        let raw = wallet.pay(nonce, wallet.address, 0).raw;
        json!({ "jsonrpc": "2.0", "id": nonce, "method": "eth_sendRawTransaction", "params": [raw] })
    };
    let all = Vec::from_iter((0..BATCH).map(call));
    let mut open = all.clone();
    eventually("room for a batch", async || {
        let reply = http().post(&net.client.cluster.rpc[0]).json(&open).send().await.ok()?;
        let failed = reply.json::<Vec<Value>>().await.ok()?.into_iter().filter(|reply| {
            reply["error"]["message"].as_str().is_some_and(|it| !it.starts_with("already known"))
        });
        open = failed.map(|reply| all[reply["id"].as_u64().unwrap() as usize].clone()).collect();
        open.is_empty().then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_amended_backlog_holds_although_the_logs_leader_is_cut_off_from_harrowgate() {
    let net = Devnet::start(&["--faults", "--wallets", "11"]).await;
    // An election would end the bug, so the case is played again after one.
    loop {
        let leader = net.leader(Role::Log).await;
        amend(&net, &leader, LEAST).await;
        let control = Control::beside(&net.node(&leader).config);
        control.add("test", &Fault::cut(["ledger-1", "ledger-2", "ledger-3"])).unwrap();
        assert!(control.apply().await.unwrap());
        let read = async |name| gauge(&net, &leader, name).await;
        let term = read("kestrel_raft_term").await;
        amend(&net, &leader, 100 * LEAST).await;
        if read("kestrel_raft_leading").await == 1 && read("kestrel_raft_term").await == term {
            break;
        }
        control.remove("test").unwrap();
        assert!(control.apply().await.unwrap());
    }
    // With no builder the backlog only grows.
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    for wallet in 0..=LEAST / BATCH {
        send_batch(&net, Wallet::new(wallet)).await;
    }
    signal_all(&net, Role::Builder, Signal::SIGCONT);
}
