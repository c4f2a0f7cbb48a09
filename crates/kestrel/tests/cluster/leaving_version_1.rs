//! A chain that was killed under protocol version 1, with blocks and holds in flight, moves to
//! version 5 when its devnet starts, and on from there when the operator says so. So does its backup.

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256, U64, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_chain::testing::Wallet;
use kestrel_net::files;
use kestrel_protocol::{Role, VERSION, genesis::COIN, log::SignedTx};
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    activating::{activate, register_own_keys},
    auditing::chain_with_history,
    following::{ONE_OF_EACH, pay_until_saved},
    forging::append,
    harness::{Devnet, coins, outcome, pay},
    upgrading::{
        assert_answers_as_before, restore_everything, save_answers, start_on_fixture, write_fixture,
    },
};

const FIXTURE: &str = "0.1.0-in-flight";
const SENT_WITHOUT_PROVERS: usize = 4;
const PAYEE: Address = Address::repeat_byte(0xbb);

#[derive(Serialize, Deserialize)]
struct InFlight {
    /// Accepted by its recipient only after a withdrawal from it was refused for good.
    accepted_late: B256,
    open: Vec<Outcome>,
    /// The active protocol version. A devnet leaves any before 5 by itself.
    #[serde(default)]
    version: u64,
}

/// A transaction, with the status and reason that it must end with.
pub type Outcome = (B256, String, Option<String>);

/// Nothing but its first outcome keeps this from running, since its nonce is still free.
fn refused_withdrawal(allocation: B256) -> SignedTx {
    Wallet::new(0).withdraw(0, B256::ZERO, allocation, "bank-02", COIN)
}

pub async fn assert_goes_on(net: &Devnet) {
    assert_goes_on_with_holds(net, false).await;
}

/// If its holds `may_last`, the leg that a revocation waits for may still commit.
pub async fn assert_goes_on_with_holds(net: &Devnet, may_last: bool) {
    assert_ends_as(net, read_in_flight(net), coins(1), may_last).await;
}

/// For a restore whose lost history never made the fixture's blocks in flight final.
pub async fn assert_goes_on_past_a_fence(net: &Devnet) {
    let mut in_flight = read_in_flight(net);
    for (_, status, reason) in in_flight.open.iter_mut().rev().take(SENT_WITHOUT_PROVERS) {
        (*status, *reason) = ("refused".into(), Some("expired".into()));
    }
    assert_ends_as(net, in_flight, U256::ZERO, false).await;
}

fn read_in_flight(net: &Devnet) -> InFlight {
    files::read_json(&net.home().join("open.json")).unwrap()
}

async fn assert_ends_as(net: &Devnet, in_flight: InFlight, to_be_paid: U256, may_last: bool) {
    let (InFlight { accepted_late, open, version }, client) = (in_flight, &net.client);
    let generation: U256 = client.rpc("kestrel_getGeneration", json!([])).await.unwrap();
    for (hash, status, reason) in open {
        let ended = outcome(client, hash).await;
        let is_held = may_last && reason.as_deref() == Some("allocation_revoked");
        // A restore keeps refused what this test's first run refused.
        let is_kept = !generation.is_zero()
            && status == "refused"
            && ended.reason.as_deref() == Some("refused_before");
        if !(is_kept || is_held && ended.status == "finalized") {
            assert_eq!((ended.status, ended.reason), (status, reason), "{hash}");
        }
    }
    let paid: U256 = client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap();
    assert_eq!(paid, to_be_paid);

    let refused = refused_withdrawal(accepted_late);
    assert!(client.rpc::<B256>("eth_sendRawTransaction", json!([refused.raw])).await.is_err());
    append(&net.acting_as("rpc-1"), std::slice::from_ref(&refused)).await;
    pay(client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    let nonce = json!([refused.sender, "latest"]);
    assert_eq!(client.rpc::<U64>("eth_getTransactionCount", nonce).await.unwrap(), U64::ZERO);
    let active = net.status_with("protocolVersion").await["protocolVersion"].as_u64().unwrap();
    let expected = if generation.is_zero() { version } else { VERSION.into() };
    assert!(if version < 5 { active >= 5 } else { active == expected }, "{active}");
    register_own_keys(net).await;
    activate(net, &[]).await;
    let first = outcome(client, refused.hash).await;
    assert_eq!(first.reason.as_deref(), Some("allocation_not_accepted"));

    let (hash, _) = client.withdraw(DEV_KEYS[1], accepted_late, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "finalized");
    assert_answers_as_before(net).await;
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn blocks_and_holds_in_flight_move_to_version_2_and_a_refused_transaction_never_runs() {
    let mut net = start_on_fixture(FIXTURE).await;
    assert_goes_on(&net).await;
    restore_everything(&mut net).await;
    assert_goes_on(&net).await;
}

async fn command(client: &Client, bank: usize, method: &str, terms: Value) -> Value {
    client.command(&client.cluster.banks[bank].token, method, terms).await.unwrap()
}

/// Leaves blocks in flight, whose legs are held or denied, and a revocation that waits for a hold.
async fn send_without_provers(net: &Devnet) -> Vec<Outcome> {
    let client = &net.client;
    client.cluster.of_role(Role::Prover).for_each(|node| net.signal(&node.name, Signal::SIGSTOP));
    let kept = client.live_allocation(0, 1, coins(5)).await.unwrap();
    let revoked = client.live_allocation(2, 1, coins(5)).await.unwrap();
    let mut open = Vec::new();
    for (key, allocation, reason) in [
        (DEV_KEYS[2], kept, None),
        (DEV_KEYS[3], revoked, Some("allocation_revoked")),
        (DEV_KEYS[4], B256::ZERO, Some("allocation_missing")),
    ] {
        let (hash, _) = client.withdraw(key, allocation, "bank-02", coins(2)).await.unwrap();
        client.wait_for(hash, |seen| seen.status != "accepted").await;
        let status = if reason.is_some() { "refused" } else { "finalized" };
        open.push((hash, status.into(), reason.map(Into::into)));
    }
    let payment = client.send(DEV_KEYS[5], PAYEE, coins(1), Default::default()).await.unwrap();
    open.push((payment, "finalized".into(), None));
    let closing = command(client, 2, "harrowgate_revokeAllocation", json!({ "id": revoked })).await;
    assert_eq!(closing["state"], "closing");
    open
}

#[tokio::test]
#[ignore = "writes the fixture; KESTREL_RELEASE must name a binary of protocol version 1"]
async fn write_the_fixture() {
    let (net, refused) = chain_with_history(&[ONE_OF_EACH, &["--provers", "8"]].concat()).await;
    write_in_flight(net, vec![refused], Vec::new(), FIXTURE).await;
}

/// Kills `net` with blocks and holds in flight, and packs it. `denied` are the transactions whose
/// legs it has denied, and `ended` are further outcomes that must stand.
pub async fn write_in_flight(
    mut net: Devnet,
    mut denied: Vec<B256>,
    mut ended: Vec<Outcome>,
    fixture: &str,
) {
    let client = &net.client.clone();
    let terms = json!({ "recipient": "bank-02", "amount": coins(5), "drawer": "any" });
    let id = command(client, 0, "harrowgate_createAllocation", terms).await["id"].take();
    let accepted_late = serde_json::from_value(id.clone()).unwrap();
    let raw = json!([refused_withdrawal(accepted_late).raw]);
    let hash = client.rpc("eth_sendRawTransaction", raw).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "refused");
    command(client, 1, "harrowgate_acceptAllocation", json!({ "id": id })).await;
    pay_until_saved(&net, &mut 0).await;

    // What is in flight will change balances.
    let will_change = ["harrowgate_listBanks", "harrowgate_listAllocations", "eth_getProof"];
    denied.push(hash);
    save_answers(&net, &denied, |method| !will_change.contains(&method)).await;
    let version = net.status().await["protocolVersion"].as_u64().unwrap_or(1);
    ended.extend(send_without_provers(&net).await);
    let in_flight = InFlight { accepted_late, open: ended, version };
    fs::write(net.home().join("open.json"), json!(in_flight).to_string()).unwrap();
    let release = std::env::var("KESTREL_RELEASE").unwrap();
    let mut backup = tokio::process::Command::new(release);
    assert!(
        backup.args(["backup", "backup"]).current_dir(net.home()).status().await.unwrap().success()
    );
    // An archive takes a few seconds to catch up.
    tokio::time::sleep(Duration::from_secs(6)).await;
    for node in &client.cluster.nodes {
        net.kill(&node.name).await;
    }
    write_fixture(&net, fixture, &["answers.json", "open.json"]).await;
}
