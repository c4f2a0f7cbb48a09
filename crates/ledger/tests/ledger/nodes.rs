//! Kestrel's nodes on a real group.

use std::{path::Path, time::Duration};

use alloy_primitives::{B256, keccak256};
use kestrel_ledger::rules::token_hash;
use kestrel_net::{CallError, Net};
use kestrel_protocol::{
    Answer, Denial, Leg, PaymentDetails, Question, Reason, Role,
    holds::{ExtendHolds, Extended, MAX_EXTENSION, Object, Stopped},
    judge::{GetSettledIds, fingerprint},
    ledger::{CheckLegs, GetHead, Verdict},
    notices::{ContinueHolds, Named},
};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    blocks::{self, key},
    builder::{Builder, DENIED},
    feeds::{FROM_GENESIS, SourceCopy},
    group::{Group, LEDGERS, TIMEOUT, folder, until},
    world::{HOLD_MS, leg},
};

async fn extend(net: &Net, builder: &mut Builder, asked: Vec<(Question, Answer)>) -> Extended {
    let call = builder.call(asked);
    // One replica, since a group's call may be hedged, and the second copy is stale.
    let reply = net.peer(LEDGERS[0]).call(&call, TIMEOUT).await.unwrap();
    builder.on_reply(call, &reply);
    reply
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_held_leg_outlasts_a_revocation_and_everyone_hears_of_its_commit() {
    let group = Group::start().await;
    let (id, net) = (group.live().await, group.builder());
    let details = json!({ "reference": "invoice 7", "beneficiary": "Zoë" });
    let payment: PaymentDetails = serde_json::from_value(details.clone()).unwrap();
    let paid = Leg { details: Some(payment.into()), ..leg(0, id, 30) };
    let builder = group.list(std::slice::from_ref(&paid)).await;

    let mut closing = group.write("alder", "revokeAllocation", json!({ "id": id })).await;
    let told = group.read("alder", "getUpdates", json!({ "after": "0x2" })).await;
    let since_ms = u64::from_str_radix(&told["updates"][0]["time"].as_str().unwrap()[2..], 16);
    assert_eq!(closing["closesBy"].take(), format!("{:#x}", since_ms.unwrap() + HOLD_MS));
    let expected = json!({
        "id": id, "owner": "alder", "recipient": "birch", "drawer": "any",
        "amount": "0x1e", "held": "0x1e", "state": "closing",
        "closesBy": null, "pending": { "close": "revoke" },
    });
    assert_eq!(closing, expected);
    let rpc = group.cluster.client("rpc-1", Role::Rpc).group(Role::Ledger);
    let checked = rpc.call(&CheckLegs(vec![leg(2, id, 1)]), TIMEOUT).await;
    assert_eq!(checked, Ok(Some(Denial { leg: 0, reason: Reason::AllocationRevoked })));

    let (submission, ledger) = (builder.first_block(), net.group(Role::Ledger));
    let committed = json!({ "outcome": "committed" });
    assert_eq!(group.read("builder", "commit", json!(submission)).await, committed);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
    assert_eq!(ledger.call(&GetHead, TIMEOUT).await.unwrap().hash, submission.header.hash());
    let settled = ledger.call(&GetSettledIds { from: 1 }, TIMEOUT).await.unwrap();
    assert_eq!((settled.fingerprints, settled.next), (vec![fingerprint(paid.id)], 2));
    assert_eq!(group.read("birch", "getAllocation", json!({ "id": id })).await["state"], "revoked");
    for bank in ["alder", "birch"] {
        let withdrawal = group.read(bank, "getWithdrawal", json!({ "id": paid.id })).await;
        assert_eq!((&withdrawal["amount"], &withdrawal["details"]), (&json!("0x1e"), &details));
        let told = group.read(bank, "getUpdates", json!({ "after": "0x3" })).await;
        assert_eq!(told["updates"][0]["details"], details);
    }

    let mut commit = group.read("operator", "getCommit", json!({ "number": "0x1" })).await;
    let short = json!({ "number": "0x1", "submission": false });
    let short = group.read("operator", "getCommit", short).await;
    assert_eq!((&short["legs"], short.get("submission")), (&commit["legs"], None));
    assert_eq!(commit["legs"][0]["details"], details);
    let mut kept = commit["submission"].take();
    assert_eq!(group.read("builder", "commit", kept.clone()).await, committed);
    kept["legs"][0]["details"]["beneficiary"] = json!("Mallory");
    assert_eq!(group.read("builder", "commit", kept).await["reason"], "leg_mismatch");
    assert!(group.read("operator", "getCommit", json!({ "number": "0x2" })).await.is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_follower_gets_the_signed_list_and_commits_and_a_builder_the_sources() {
    let group = Group::start().await;
    let (id, net, params) = (group.live().await, group.builder(), blocks::genesis().params);
    let clients =
        [("verifier-1", Role::Verifier), ("rpc-1", Role::Rpc), ("builder-1", Role::Builder)];
    let clients = clients.map(|(name, role)| group.cluster.client(name, role));
    let feeds = clients.iter().cycle().take(12).map(|net| net.ledger_feed(FROM_GENESIS, &params));
    let (mut feeds, mut sources) = (feeds.collect::<Vec<_>>(), net.sources_feed());

    let builder = group.list(&[leg(0, id, 30)]).await;
    for feed in &mut feeds {
        let mut point = builder.head;
        while point.len < builder.tip().len {
            let holds = timeout(TIMEOUT, feed.next()).await.unwrap().update.holds.clone();
            point = holds.entries.iter().fold(holds.after, |point, entry| point.then(entry));
        }
        assert_eq!(point, builder.tip());
    }
    let submission = builder.first_block();
    assert_eq!(net.group(Role::Ledger).call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
    for feed in &mut feeds {
        let commits = async {
            loop {
                if let Some(commit) = feed.next().await.update.commits.last() {
                    break commit.header.clone();
                }
            }
        };
        assert_eq!(timeout(TIMEOUT, commits).await.unwrap(), submission.header);
    }
    let mut copy = SourceCopy::default();
    while copy.version.is_none() || copy.head == 0 {
        copy.take(timeout(TIMEOUT, sources.next()).await.unwrap());
    }
    assert_eq!((copy.sources[&id].amount, copy.banks[1].name.as_str()), (70, "birch"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_that_was_queued_behind_a_wrong_prediction_gets_its_answer() {
    let group = Group::start().await;
    let (id, net) = (group.live().await, group.builder());
    let mut builder = group.list(&[]).await;
    let wrong = vec![(builder.legs(0, &[leg(0, id, 101)]), Answer::Held)];
    assert_eq!(extend(&net, &mut builder, wrong).await.stopped, Some(Stopped::WrongPrediction));
    let top_up = group.command(json!({ "id": id, "amount": "0x1" }));
    let copies = [(); 3].map(|()| group.read("alder", "topUpAllocation", top_up.clone()));
    for reply in futures::future::join_all(copies).await {
        assert_eq!(reply["amount"], "0x65");
    }

    let huge = vec![(builder.legs(0, &[leg(0, B256::ZERO, 1)]), DENIED); MAX_EXTENSION + 1];
    let huge: ExtendHolds = builder.call(huge);
    let reply = net.group(Role::Ledger).call(&huge, TIMEOUT).await;
    assert!(matches!(reply, Err(CallError::Invalid(_))), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_confirmers_verifier_bars_a_builder_and_the_operator_sees_and_lifts_the_bar() {
    let group = Group::start().await;
    let (mut builder, net) = (group.list(&[]).await, group.builder());
    let verifier = group.cluster.client("verifier-1", Role::Verifier).group(Role::Ledger);
    let objection = Object { entry: builder.tip(), blames_builder: true };
    // Each replica by itself, since a group's call is in doubt once an attempt has run out of time.
    for name in LEDGERS {
        let replica = group.cluster.client("verifier-1", Role::Verifier).peer(name);
        let refused = replica.call(&objection, Duration::from_secs(30)).await;
        assert!(matches!(refused, Err(CallError::Denied(_))), "{name}: {refused:?}");
    }

    let key = B256::from(key("east").public());
    let participant = json!({ "participant": "participant-01", "key": key });
    group.write("operator", "setConfirmer", participant).await;
    verifier.call(&objection, TIMEOUT).await.unwrap();
    assert_eq!(extend(&net, &mut builder, vec![]).await.stopped, Some(Stopped::Barred));
    let mut bar = group.read("operator", "listBars", json!({})).await["bars"][0].take();
    assert!(bar["time"].take().is_string());
    let expected = json!({ "builder": "builder-1", "participant": "participant-01", "entry": "0x0", "time": null });
    assert_eq!(bar, expected);
    let shown = || group.nodes[0].health.status().details.get("barredBuilders").cloned();
    until(|| shown() == Some(json!(["builder-1"]))).await;
    assert!(
        group.metrics().await.contains("kestrel_ledger_builder_barred{builder=\"builder-1\"} 1")
    );

    group.write("operator", "liftBar", json!({ "builder": "builder-1" })).await;
    assert_eq!(extend(&net, &mut builder, vec![]).await.stopped, Some(Stopped::Stale));
    until(|| shown().is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_operator_can_read_the_confirmers_that_each_block_faced() {
    let group = Group::start().await;
    let block = group.list(&[]).await.first_block();
    assert_eq!(group.read("builder", "commit", json!(block)).await["outcome"], "committed");
    let then = group.read("operator", "getConfirmers", json!({})).await;
    group.write("operator", "removeConfirmer", json!({ "participant": "west" })).await;
    let of_block = async |number| {
        group.read("operator", "getConfirmers", json!({ "blockNumber": number })).await
    };
    assert_eq!(of_block("0x1").await, then);
    assert_ne!(group.read("operator", "getConfirmers", json!({})).await, then);
    assert!(of_block("0x2").await.is_null());
}

/// How often `bytes` occur in the files of the Raft log under `path`.
fn count_in_raft_log(path: &Path, bytes: &[u8]) -> usize {
    if let Ok(folder) = path.read_dir() {
        return folder.flatten().map(|entry| count_in_raft_log(&entry.path(), bytes)).sum();
    }
    let is_log = path.parent().is_some_and(|folder| folder.ends_with("wal"));
    let held = if is_log { std::fs::read(path).unwrap_or_default() } else { Vec::new() };
    held.windows(bytes.len()).filter(|window| *window == bytes).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_legs_of_a_large_extension_are_replicated_once_however_often_they_are_sent() {
    let group = Group::start().await;
    let (mut builder, net, missing) = (group.list(&[]).await, group.builder(), keccak256("none"));
    let ask = |reference| (builder.legs(0, &[leg(reference, missing, 1)]), DENIED);
    let asked = Vec::from_iter((0..1_000).map(ask));
    let (leads, standbys) = (builder.call(asked[..600].to_vec()), builder.call(asked));
    let leader = net.peer(LEDGERS[0]);
    let copies = [(); 3].map(|()| leader.call(&leads, TIMEOUT));
    let replies = futures::future::try_join_all(copies).await.unwrap();
    let mut stopped = Vec::from_iter(replies.iter().map(|reply| reply.stopped));
    stopped.sort_by_key(Option::is_some);
    assert_eq!(stopped, [None, Some(Stopped::Stale), Some(Stopped::Stale)]);

    let reply = net.peer(LEDGERS[1]).call(&standbys, TIMEOUT).await.unwrap();
    assert_eq!((reply.answers.len(), reply.stopped), (1_000, None));
    builder.on_reply(standbys, &reply);
    assert_eq!(extend(&net, &mut builder, vec![]).await.stopped, None);
    let logged = || count_in_raft_log(&folder(), missing.as_slice());
    until(|| logged() >= LEDGERS.len() * 1_000).await;
    assert_eq!(logged(), LEDGERS.len() * 1_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_on_notice_is_answered_once_it_has_applied_though_its_token_is_then_replaced() {
    let group = Group::start().await;
    let (id, net) = (group.live().await, group.builder());
    let (builder, pipeline) = (group.list(&[]).await, net.group(Role::Ledger).pipeline(TIMEOUT));
    let versions = vec![Named { index: 0, version: u64::MAX }];
    let pass = ContinueHolds { versions, ..builder.call(Vec::new()).into() };
    while pipeline.call(pass.clone()).await.is_err() {}

    let (mut sources, mut copy) = (net.sources_feed(), SourceCopy::default());
    let rotate = async {
        while copy.sources.get(&id).is_none_or(|it| it.amount == 100) {
            copy.take(timeout(TIMEOUT, sources.next()).await.unwrap());
        }
        let rotation = group.command(json!({ "tokenHash": token_hash("new") }));
        // Only a repeat after a lost reply would find its token gone.
        group.send(Some("alder"), "rotateOwnToken", json!([rotation])).await.ok();
    };
    let top_up = async {
        let reply =
            group.write("alder", "topUpAllocation", json!({ "id": id, "amount": "0x1" })).await;
        (reply, group.read("birch", "getAllocation", json!({ "id": id })).await)
    };
    let ((), (reply, read)) = tokio::join!(rotate, top_up);
    assert_eq!([&reply["amount"], &read["amount"]], ["0x65", "0x65"]);
    assert_eq!(group.read("new", "getAllocation", json!({ "id": id })).await["amount"], "0x65");
}
