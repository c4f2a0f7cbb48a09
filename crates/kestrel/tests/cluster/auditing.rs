//! An audit passes on a true history, and names the promise that a falsified record breaks.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::SolCall;
use axum::{Json, Router, routing::post};
use kestrel::wallet::{DEV_KEYS, address_of};
use kestrel_net::files;
use kestrel_protocol::gateway;
use serde_json::{Value, json};

use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, coins, outcome, pay},
    upgrading::start_on_fixture,
};

/// Changes the result of one method.
type Lie = fn(&mut Value);

/// A payment, a withdrawal, a refused withdrawal and a deposit, each in its own block. Also
/// returns the refused hash.
pub async fn chain_with_history(flags: &[&str]) -> (Devnet, B256) {
    let net = Devnet::start(flags).await;
    let (client, key) = (&net.client, DEV_KEYS[0]);
    pay(client, key, Address::repeat_byte(9)).await;
    let allocation = client.live_allocation(0, 1, coins(5)).await.unwrap();
    let withdraw = async |amount, status| {
        let (hash, _) = client.withdraw(key, allocation, "bank-02", coins(amount)).await.unwrap();
        assert_eq!(outcome(client, hash).await.status, status);
        hash
    };
    withdraw(2, "finalized").await;
    let refused = withdraw(4, "refused").await;
    let terms = json!({ "wallet": address_of(key).unwrap(), "amount": coins(3) });
    let bank = &client.cluster.banks[2].token;
    let deposit: Value = client.command(bank, "harrowgate_createDeposit", terms).await.unwrap();
    let id = serde_json::from_value(deposit["id"].clone()).unwrap();
    let claim = Bytes::from(gateway::claimCall::new((id, coins(3))).abi_encode());
    let hash = client.send(key, gateway::ADDRESS, U256::ZERO, claim).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "finalized");
    (net, refused)
}

/// Serves what `upstream` does, but passes the results of `method` through `lie`.
async fn liar(
    upstream: String,
    method: &'static str,
    lie: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let relay = move |mut headers: axum::http::HeaderMap, Json(request): Json<Value>| async move {
        headers.remove("content-length");
        let reply = http.post(upstream).headers(headers).json(&request).send().await.unwrap();
        let mut reply: Value = reply.json().await.unwrap();
        if let Some(result) = reply.get_mut("result").filter(|_| request["method"] == method) {
            lie(result);
        }
        Json(reply)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(relay))).into_future());
    url
}

/// Audits through relays that falsify the results of `method`. Returns the checks that broke.
pub async fn broken_by(
    net: &Devnet,
    method: &'static str,
    lie: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
) -> Value {
    broken_with(net, "--from-genesis", method, lie).await
}

async fn broken_with(
    net: &Devnet,
    flag: &str,
    method: &'static str,
    lie: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
) -> Value {
    let mut cluster = (*net.client.cluster).clone();
    cluster.ledger = vec![liar(cluster.ledger[0].clone(), method, lie.clone()).await];
    cluster.rpc = vec![liar(cluster.rpc[0].clone(), method, lie).await];
    std::fs::write(net.home().join("lying.json"), json!(cluster).to_string()).unwrap();
    let ran = net.run(&["audit", flag, "--json", "--cluster", "lying.json"]).await;
    let mut report: Value =
        serde_json::from_str(&ran.stdout).unwrap_or_else(|_| panic!("{ran:#?}"));
    assert_eq!(ran.code, Some(i32::from(report["broken"] != json!([]))), "{ran:#?}");
    report["broken"].take()
}

pub fn updates(page: &mut Value) -> impl Iterator<Item = &mut Value> {
    page["updates"].as_array_mut().unwrap().iter_mut()
}

const LIES: &[(&str, &str, Lie)] = &[
    ("chain", "harrowgate_getCommit", |commit| *commit = Value::Null),
    ("signatures", "harrowgate_getCommit", |commit| {
        commit["submission"]["confirmations"].as_array_mut().unwrap().pop();
    }),
    ("execution", "harrowgate_getCommit", |commit| {
        commit["submission"]["manifest"]["denials"] = json!([]);
    }),
    ("execution", "harrowgate_getCommit", |commit| {
        commit["submission"]["manifest"]["end"] = json!("0xffffff");
    }),
    ("legs", "harrowgate_getCommit", |commit| commit["submission"]["legs"] = json!([])),
    ("settlements", "harrowgate_getUpdates", |page| {
        updates(page)
            .filter(|u| u["kind"] == "settled")
            .for_each(|u| u["blockNumber"] = json!("0x1"))
    }),
    ("allocations", "harrowgate_getUpdates", |page| {
        updates(page)
            .filter(|u| u["kind"] == "accepted")
            .for_each(|u| u["state"] = json!("revoked"))
    }),
    ("cash", "harrowgate_getUpdates", |page| updates(page).for_each(|u| u["free"] = json!("0x1"))),
    ("cash", "harrowgate_getBacking", |backing| backing["balance"] = json!("0x1")),
    ("cash", "harrowgate_listBanks", |listed| listed["banks"][0]["free"] = json!("0x1")),
    ("finality", "eth_getBlockByNumber", |block| block["hash"] = json!(B256::ZERO)),
    ("finality", "eth_getBlockByNumber", |block| {
        if block["number"] == "0x1" {
            block["hash"] = json!(B256::ZERO);
        }
    }),
];

#[tokio::test]
async fn an_audit_passes_and_catches_each_falsified_record() {
    let (mut net, _) = chain_with_history(&[]).await;
    let report: Value =
        serde_json::from_str(&net.run(&["audit", "--json"]).await.succeeded()).unwrap();
    let counts = ["included", "refused", "legs"].map(|key| report[key].as_u64().unwrap());
    assert_eq!((counts, &report["unchecked"]), ([3, 1, 2], &json!([])));

    for &(check, method, lie) in LIES {
        assert_eq!(broken_by(&net, method, lie).await, json!([check]), "{method}");
    }

    // A bank may edit between any two of the audit's reads.
    let edited_since: Lie = |page| {
        if updates(page).next().is_some() {
            page["last"] = json!("0xffff");
        }
    };
    assert_eq!(broken_by(&net, "harrowgate_getUpdates", edited_since).await, json!([]));
    let cut_short: Lie = |page| page["updates"] = json!([]);
    let broken = broken_by(&net, "harrowgate_getUpdates", cut_short).await;
    assert!(broken.as_array().unwrap().contains(&json!("cash")), "{broken}");

    let rotate = ["operator", "rotate-token", "operator", "--new-token-file", "token"];
    net.run(&rotate).await.succeeded();
    assert_eq!(net.run(&["audit"]).await.code, Some(2), "cluster.json has the old token");
    net.run(&["audit", "--token-file", "token"]).await.succeeded();

    for ledger in ["ledger-1", "ledger-2", "ledger-3"] {
        net.kill(ledger).await;
    }
    let unread = net.run(&["audit", "--token-file", "token"]).await;
    assert_eq!(unread.code, Some(2), "no records is not a finding");
}

#[tokio::test]
async fn the_next_audit_checks_the_blocks_that_an_rpc_node_did_not_serve() {
    let net = Devnet::start(ONE_OF_EACH).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    let (mut cluster, is_away) = ((*net.client.cluster).clone(), Arc::new(AtomicBool::new(true)));
    let away = is_away.clone();
    let lie = move |block: &mut Value| match away.load(Relaxed) {
        true => *block = Value::Null,
        false if block["number"] == "0x1" => block["hash"] = json!(B256::ZERO),
        false => {}
    };
    cluster.rpc = vec![liar(cluster.rpc[0].clone(), "eth_getBlockByNumber", lie).await];
    std::fs::write(net.home().join("lying.json"), json!(cluster).to_string()).unwrap();
    let audit = async || net.run(&["audit", "--cluster", "lying.json"]).await;
    for _ in 0..2 {
        assert!(audit().await.succeeded().contains("Not checked"));
        pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    }
    is_away.store(false, Relaxed);
    let ran = audit().await;
    assert!(ran.stdout.contains("where the last audit ended"), "{ran:#?}");
    assert!(ran.code == Some(1) && ran.stdout.contains("calls block 1 "), "{ran:#?}");
}

/// Release 0.1.0 restores its backup with no mark, so going back is like unpacking its folders again.
#[tokio::test]
async fn going_back_to_release_0_1_and_upgrading_again_is_no_fork() {
    let points = tempfile::tempdir().unwrap();
    let point = format!("--point={}", points.path().join("point").display());
    for attempt in 0..2 {
        let net = start_on_fixture("0.1.0").await;
        // The point's block is then younger than the upgrade, by more than a timestamp's rounding.
        for _ in 0..2 {
            pay(&net.client, DEV_KEYS[5], Address::repeat_byte(attempt)).await;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        pay(&net.client, DEV_KEYS[5], Address::repeat_byte(attempt)).await;
        let report = net.run(&["audit", "--json", &point]).await.succeeded();
        let report: Value = serde_json::from_str(&report).unwrap();
        assert_eq!(report["resumedAt"], 0);

        let reached = json!(format!("{:#x}", report["blocks"].as_u64().unwrap()));
        let rewrite = move |commit: &mut Value| {
            if commit["number"] == reached {
                *commit = Value::Null;
            }
        };
        let mut cluster = (*net.client.cluster).clone();
        cluster.ledger =
            vec![liar(cluster.ledger[0].clone(), "harrowgate_getCommit", rewrite).await];
        std::fs::write(net.home().join("lying.json"), json!(cluster).to_string()).unwrap();
        let ran = net.run(&["audit", &point, "--cluster", "lying.json"]).await;
        assert!(ran.stdout.contains("at the last audit, and is not now"), "{ran:#?}");
    }
}

#[tokio::test]
async fn each_block_is_checked_against_the_confirmers_of_its_time() {
    let net = Devnet::start(&[]).await;
    let client = &net.client;
    let confirmers = files::read_genesis(&client.cluster.genesis).unwrap().confirmers;
    let [(stays, _), (leaves, key)] = Vec::from_iter(confirmers).try_into().unwrap();
    let block_of_a_payment = async || {
        let hash = pay(client, DEV_KEYS[0], Address::ZERO).await;
        outcome(client, hash).await.block_number.unwrap()
    };
    let before = block_of_a_payment().await;
    net.run(&["operator", "remove-confirmer", &leaves]).await.succeeded();
    let between = block_of_a_payment().await;
    net.run(&["operator", "set-confirmer", &leaves, &B256::from(key).to_string()])
        .await
        .succeeded();
    let after = block_of_a_payment().await;

    let broken_without = async |participant: &str, block| {
        let participant = json!(participant);
        let lie = move |commit: &mut Value| {
            if commit["number"] == json!(block) {
                let confirmations = commit["submission"]["confirmations"].as_array_mut().unwrap();
                confirmations.retain(|each| each["participant"] != participant);
            }
        };
        broken_by(&net, "harrowgate_getCommit", lie).await
    };
    assert_eq!(broken_without(&leaves, between).await, json!([]), "it was no confirmer then");
    for (participant, block) in [(&leaves, before), (&stays, between), (&leaves, after)] {
        let broken = broken_without(participant, block).await;
        assert_eq!(broken, json!(["signatures"]), "{participant} in block {block}");
    }
}

#[tokio::test]
async fn an_audit_goes_on_from_the_last_clean_one_and_ends_as_one_from_genesis_does() {
    let (net, _) = chain_with_history(&[]).await;
    let (client, point) = (&net.client, "--point=mine");
    let audit = async |flag| -> Value {
        serde_json::from_str(&net.run(&["audit", "--json", flag]).await.succeeded()).unwrap()
    };
    // Legs settle all the while, so statements run past each audit's head.
    let allocation = client.live_allocation(0, 1, coins(100)).await.unwrap();
    let withdraw = async || {
        let (hash, _) =
            client.withdraw(DEV_KEYS[1], allocation, "bank-02", U256::ONE).await.unwrap();
        outcome(client, hash).await.block_number.unwrap()
    };
    let audits = async {
        let mut reached = json!(0);
        for _ in 0..4 {
            let mut report = audit(point).await;
            assert_eq!(report["resumedAt"], reached);
            reached = report["blocks"].take();
        }
        reached
    };
    let (reached, ()) = tokio::join!(audits, async {
        for _ in 0..4 {
            withdraw().await;
        }
    });
    withdraw().await;

    // A finding leaves the point where it was, so it is found again.
    for (check, method, lie) in
        LIES.iter().filter(|(check, ..)| ["legs", "settlements"].contains(check))
    {
        assert_eq!(broken_with(&net, point, method, *lie).await, json!([check]), "{method}");
    }
    let rewritten = reached.as_u64().map(|number| json!(format!("{number:#x}"))).unwrap();
    let rewrite = move |commit: &mut Value| {
        if commit["number"] == rewritten {
            *commit = Value::Null;
        }
    };
    assert_eq!(broken_with(&net, point, "harrowgate_getCommit", rewrite).await, json!(["chain"]));
    let (mine, other) = (net.home().join("mine"), net.home().join("other"));
    std::fs::copy(&mine, &other).unwrap();
    let (resumed, whole) = (audit(point).await, audit("--from-genesis").await);
    assert_eq!((&resumed["resumedAt"], &whole["resumedAt"]), (&reached, &json!(0)));
    for count in ["included", "refused", "legs", "updates"] {
        assert_eq!(resumed[count], whole[count], "{count}");
    }

    // Another audit ends, and replaces the point, while this one runs.
    let replace = move |_: &mut Value| _ = std::fs::rename(&mine, &other);
    assert_eq!(
        broken_with(&net, "--point=other", "harrowgate_getBacking", replace).await,
        json!([])
    );
    assert_eq!(audit("--point=other").await["legs"], whole["legs"]);

    std::fs::rename(net.home().join("other"), net.home().join("mine")).unwrap();
    let mut bytes = std::fs::read(net.home().join("mine")).unwrap();
    bytes[60] ^= 1;
    std::fs::write(net.home().join("mine"), bytes).unwrap();
    net.run(&["audit", point]).await.failed_naming(&["mine", "--from-genesis"]);
}
