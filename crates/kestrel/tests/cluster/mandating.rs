//! Deputies stand in for an absent participant, which checks their blocks when it returns.

use std::{fs, sync::Arc, time::Duration};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_builder::StandIn;
use kestrel_chain::{Chain, Decoded, Mode, testing::Wallet};
use kestrel_net::files;
use kestrel_node::config::{Config, Keys, Secrets};
use kestrel_protocol::{
    Confirmation, Position, Role, Submission,
    batch::PackedTxs,
    genesis::COIN,
    ledger::{FollowLedger, GetHead},
    log::{FollowLog, SignedTx},
    mandates::Suspend,
};
use serde_json::{Value, json};

use crate::{
    auditing::broken_by,
    banking::run,
    following::ONE_OF_EACH,
    forging::append_unchecked,
    harness::{Devnet, Ran, eventually, kestrel, pay},
    restoring::restore,
};

const PAYEE: Address = Address::repeat_byte(0xaa);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Four participants with one verifier each.
async fn start(more: &[&str]) -> Devnet {
    let usual = ONE_OF_EACH.chunks(2).filter(|pair| pair[0] != "--confirmers").flatten();
    Devnet::start(&Vec::from_iter(usual.chain(&["--confirmers", "4"]).chain(more).copied())).await
}

/// Runs `kestrel participant` with the files of participant `number`.
async fn participant(net: &Devnet, number: u32, line: &str) -> Ran {
    let config = format!(".kestrel/nodes/verifier-{number}/config.toml");
    run(net, &format!("participant {line} --config {config}")).await
}

async fn until_status(net: &Devnet, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, async || Some(net.status().await).filter(&holds)).await
}

async fn until_waiting_for(net: &Devnet, words: &str) {
    let says = |status: &Value| status["waitingFor"].as_str().unwrap().contains(words);
    assert_eq!(until_status(net, words, says).await["stalled"], true);
}

fn return_cold(net: &mut Devnet, verifier: &str) {
    fs::remove_dir_all(Config::read(&net.node(verifier).config).unwrap().data_dir).unwrap();
    net.restart(verifier);
}

#[tokio::test]
async fn payments_go_on_without_a_participant_for_just_as_long_as_its_mandate_allows() {
    let mut net = start(&[]).await;
    net.kill("verifier-4").await;
    until_waiting_for(&net, "a verifier of participant-04 (none is ready)").await;
    participant(&net, 4, "deputies --any 4").await.failed_naming(&["4 of 3 deputies"]);
    participant(&net, 4, "deputies --any 1 --of participant-04").await.failed_naming(&["--of"]);
    let of_ledger = "participant deputies --any 1 --config .kestrel/nodes/ledger-1/config.toml";
    run(&net, of_ledger).await.failed_naming(&["--config", "not a verifier's"]);
    participant(&net, 4, "deputies --any 2 --of participant-01,participant-02").await.succeeded();
    participant(&net, 3, "deputies --any 1").await.succeeded();
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let is_stood_in_for = |status: &Value| status["stoodInFor"]["participant-04"].is_u64();
    until_status(&net, "a stand-in", |it| is_stood_in_for(it) && it["stalled"] == false).await;
    net.status_saying(None, "Deputies have stood in since block").await;
    let last = run(&net, "ok-to-stop verifier-4").await.succeeded();
    assert!(last.contains("deputies will stand in for participant-04"), "{last}");
    assert!(run(&net, "operator confirmers").await.stdout.contains("any 2 of 2, stood in for"));

    // A deputy that replaces its own key still counts.
    let key = participant(&net, 1, "new-key").await.succeeded();
    let use_key = format!("use-key {}", key.trim());
    participant(&net, 1, &use_key).await.failed_naming(&["verifier-1", "--unchecked"]);
    net.kill("verifier-1").await;
    net.restart("verifier-1");
    net.until_ready("verifier-1").await;
    participant(&net, 1, &use_key).await.succeeded();
    pay(&net.client, DEV_KEYS[0], PAYEE).await;

    net.kill("verifier-3").await;
    until_waiting_for(&net, "any 1 of participant-03, participant-04 (over two thirds").await;
    return_cold(&mut net, "verifier-3");
    participant(&net, 4, "deputies --any 0").await.succeeded();
    until_waiting_for(&net, "a verifier of participant-04 (none is ready)").await;
    return_cold(&mut net, "verifier-4");
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_status(&net, "its own confirmation", |status| !is_stood_in_for(status)).await;

    let audit = run(&net, "audit").await.succeeded();
    assert!(audit.contains("Deputies stood in for participant-04 in"), "{audit}");
    let lies: [fn(&mut Value); 3] = [
        |signed| signed["mandates"] = json!([]),
        |signed| signed["handovers"] = json!([]),
        |signed| signed["mandates"][0]["signed"]["statement"]["sequence"] = json!(9),
    ];
    for lie in lies {
        let lie = move |faced: &mut Value| faced.get_mut("signed").into_iter().for_each(lie);
        assert_eq!(broken_by(&net, "harrowgate_getConfirmers", lie).await, json!(["signatures"]));
    }
}

fn secrets(net: &Devnet, name: &str) -> Secrets {
    Keys::read(&Config::read(&net.node(name).config).unwrap().keys).unwrap().secrets
}

/// Plays the first three participants, which confirm blocks without checking a signature, until one
/// has committed after the block with this transaction. Returns the number of the block with it.
async fn collude_over(net: &Devnet, forged: &SignedTx) -> u64 {
    let (path, builder) = (&net.client.cluster.genesis, net.acting_as("builder-1"));
    let genesis = files::read_genesis(path).unwrap();
    let first = Arc::new(kestrel_follower::load_genesis(&genesis, path.parent().unwrap()).unwrap());
    let mut log = builder.feed(FollowLog { from: Position(0) });
    let mut ledger = builder.ledger_feed(FollowLedger::after(&first.proposal()), &genesis.params);
    let prover = StandIn::new(&genesis.params, secrets(net, "prover-1").prover_key.unwrap());
    let colluders = [1, 2, 3].map(|n| secrets(net, &format!("verifier-{n}")).participant.unwrap());
    let (mut chain, mut false_at) = (Chain::new(first), None);
    while false_at.is_none_or(|number| chain.head().header.number <= number) {
        tokio::select! {
            it = log.next() => chain.on_log(it.first, Decoded::batch(it.first, it.records, Mode::Speculate)),
            it = ledger.next() => chain.on_ledger(it.update),
        }
        while chain.has_work() {
            chain.advance().unwrap();
        }
        let Some(block) = chain.branch().first().map(|it| it.block.clone()) else { continue };
        if block.txs.iter().any(|tx| tx.hash == forged.hash) {
            false_at = Some(block.header.number);
        }
        let confirmations = colluders.iter().map(|it| {
            Confirmation::sign(
                genesis.params.chain_id,
                block.hash(),
                &it.name,
                it.key.as_ref().unwrap(),
            )
        });
        let submission = Submission {
            header: block.header.clone(),
            manifest: block.manifest.clone(),
            proof: prover.sign(&block.header),
            confirmations: confirmations.collect(),
            gateway_proof: block.gateway_proof(),
            legs: Vec::new(),
        };
        builder.group(Role::Ledger).call(&submission, TIMEOUT).await.ok();
    }
    false_at.expect("the loop has ended")
}

#[tokio::test]
async fn a_participant_that_returns_cold_finds_a_forged_signature_and_suspends_its_mandate() {
    let mut net = start(&["--deputies", "2"]).await;
    for number in 1..=4 {
        net.kill(&format!("verifier-{number}")).await;
    }
    let [thief, victim] = [0, 1].map(|index| Wallet::new(index).pay(0, PAYEE, COIN));
    let forged = SignedTx { key: victim.key, ..thief };
    append_unchecked(&net, &[("rpc-1", PackedTxs::pack(std::slice::from_ref(&forged)))]).await;
    let number = tokio::time::timeout(2 * TIMEOUT, collude_over(&net, &forged)).await.unwrap();
    let head = net.acting_as("builder-1").group(Role::Ledger).call(&GetHead, TIMEOUT).await;
    assert!(head.unwrap().number > number);

    return_cold(&mut net, "verifier-4");
    let is_suspended = |it: &Value| it["suspendedMandates"] == json!(["participant-04"]);
    until_status(&net, "the suspension", is_suspended).await;
    let alarm = async || net.client.node_status(net.node("verifier-4")).await?.alarm;
    let alarm = eventually("the alarm", alarm).await;
    assert_eq!(alarm.name, "false_block");
    assert!(alarm.detail.contains(&format!("block {number},")), "{alarm}");
    until_waiting_for(&net, "participant-04 (none is ready, and its mandate is suspended)").await;
    participant(&net, 4, "deputies --any 2").await.failed_naming(&["verifier-4", "false_block"]);
}

#[tokio::test]
async fn a_restore_ends_every_mandate_and_a_participant_can_sign_again() {
    let mut net = start(&["--deputies", "2"]).await;
    run(&net, "backup monday").await.succeeded();
    restore(&mut net).await;
    run(&net, "operator reopen --confirm-end").await.succeeded();
    assert!(participant(&net, 4, "deputies").await.succeeded().contains("has no mandate"));

    net.kill("verifier-4").await;
    until_waiting_for(&net, "a verifier of participant-04 (none is ready)").await;
    participant(&net, 4, "deputies --any 3").await.succeeded();
    // An alarm from before the restore leaves the new mandate alone.
    let ledger = net.acting_as("verifier-4").group(Role::Ledger);
    ledger.call(&Suspend { generation: 0 }, TIMEOUT).await.unwrap();
    assert!(participant(&net, 4, "deputies").await.succeeded().starts_with("Any 3"));
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert!(run(&net, "audit").await.succeeded().contains("stood in for participant-04"));
}

#[tokio::test]
async fn a_devnet_refuses_deputies_that_could_never_stand_in() {
    let home = tempfile::tempdir().unwrap();
    let devnet = async |flags: &[&str]| kestrel(home.path(), &[&["devnet"], flags].concat()).await;
    devnet(&["--deputies", "1"]).await.failed_naming(&["--deputies", "--confirmers 4"]);
    devnet(&["--deputies", "4", "--confirmers", "4"]).await.failed_naming(&["--deputies 4"]);
}
