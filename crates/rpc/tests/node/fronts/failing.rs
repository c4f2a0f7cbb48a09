//! A front whose rpc nodes fail, fall behind or are out of its reach.

use std::pin::pin;

use futures::future::join_all;
use kestrel_chain::testing;
use kestrel_faults::{Fault, Injected};
use serde_json::json;

use super::start;
use crate::{
    archived::{launch, outlast_window},
    cut_off::commit_unheard,
    filtering::{commit_log, reach},
    holding::{assert_waits, held_receipt},
    repeating::assert_already_known,
    world::{PAYEE, Rpc, World, alice, bob, hex, is_in_doubt, request, until},
};

pub fn cut(front: &Rpc, peers: &[&str]) -> Injected {
    let peers = peers.iter().map(|name| name.to_string()).collect();
    front.node.net.injector().unwrap().inject(Fault::Cut { peers })
}

/// The head as several new connections see it, so that each rpc node is asked.
async fn heads(front: &Rpc) -> Vec<(serde_json::Value, bool)> {
    let ask = async |_| {
        let asking = reqwest::Client::new().post(&front.url);
        let reply = asking.json(&request(0, "eth_blockNumber", json!([]))).send().await.unwrap();
        let is_stale = reply.headers().contains_key("kestrel-stale");
        (reply.json::<serde_json::Value>().await.unwrap()["result"].take(), is_stale)
    };
    join_all((0..4).map(ask)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_fails_when_one_rpc_node_falls_silent_or_stops() {
    let (world, [_first, second], front) = start().await;
    let paid = alice().pay(0, PAYEE, 1);
    front.send(&paid).await;
    let mut receipt = pin!(held_receipt(&front, &paid));
    assert_waits(&mut receipt).await;

    let silence = cut(&front, &["rpc-1"]);
    let more = [alice().pay(1, PAYEE, 1), bob().pay(0, PAYEE, 1)];
    let (seen, _) = tokio::join!(heads(&front), join_all(more.iter().map(|tx| front.send(tx))));
    assert_eq!(seen, vec![(hex(0), false); 4]);
    assert_eq!(front.detail("rpcNodes")["rpc-2"], "fit");
    drop(silence);
    until(async || front.detail("rpcNodes")["rpc-1"] == "fit").await;

    second.stop().await;
    world.finalize(&front).await;
    assert_eq!(receipt.await["status"], hex(1));
    assert!(front.node.health.is_ready());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriptions_to_blocks_go_on_at_another_rpc_node_with_no_gap_and_no_repeat() {
    let (world, _first) = World::start().await;
    let front = world.front("front-1", 1).await;
    let mut all = [
        (front.subscribe("eth", json!(["newHeads"])).await, "number"),
        (front.subscribe("eth", json!(["logs", {}])).await, "blockNumber"),
        (front.subscribe("kestrel", json!(["logs", { "fromBlock": "0x0" }])).await, "blockNumber"),
        (front.subscribe("kestrel", json!(["outcomes", { "from": "0x1" }])).await, "number"),
        (front.subscribe("kestrel", json!(["outcomes", { "senders": [PAYEE] }])).await, "number"),
    ];
    let mut expect = async |numbers: [u64; 2]| {
        for (pushes, field) in &mut all {
            assert_eq!(
                [pushes.next().await[*field].take(), pushes.next().await[*field].take()],
                numbers.map(hex)
            );
        }
    };
    (1..=2).for_each(|number| commit_log(&world, number));
    expect([1, 2]).await;
    let mut unused = front.subscribe("eth", json!(["newHeads"])).await;
    let _second = world.launch("rpc-2").await.ready().await;
    until(async || front.detail("rpcNodes")["rpc-2"] == "fit").await;
    let _silence = cut(&front, &["rpc-1"]);
    (3..=4).for_each(|number| commit_log(&world, number));
    expect([3, 4]).await;
    assert_eq!(unused.next().await["number"], hex(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_head_is_marked_until_the_front_has_left_the_node_that_gives_it() {
    let (world, _nodes, front) = start().await;
    commit_unheard(&world);
    for (head, is_stale) in heads(&front).await {
        assert!(head == hex(1) || is_stale, "{head}");
    }
    until(async || front.detail("asks") == json!(["rpc-2"])).await;
    assert_eq!(heads(&front).await, vec![(hex(1), false); 4]);

    world.stores().ledger_is_down_for = None;
    until(async || front.detail("rpcNodes")["rpc-1"] == "fit").await;
    world.stores().ledger_is_down = true;
    assert!(heads(&front).await.iter().all(|(_, is_stale)| *is_stale));
    assert!(front.node.health.is_ready(), "Harrowgate's outage is no fault of the front");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn not_even_a_stale_answer_takes_back_a_block_that_the_front_has_shown() {
    let (world, _first) = World::start().await;
    let second = world.launch("rpc-2").await.ready().await;
    let front = world.front("front-1", 2).await;
    commit_unheard(&world);
    until(async || front.detail("head") == 1).await;
    // To rpc-1, Harrowgate now seems to be away for all.
    second.stop().await;
    assert_eq!(front.error("eth_getBlockByNumber", json!(["latest"])).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_front_forgets_a_head_that_a_recovery_has_undone() {
    let (world, old) = World::start().await;
    let genesis = world.stores().tip();
    let front = world.front("front-1", 1).await;
    (1..=3).for_each(|number| commit_log(&world, number));
    until(async || front.detail("head") == 3).await;
    old.stop().await;
    world.undo_all_after(genesis);
    let _new = world.launch("rpc-2").await.ready().await;
    until(async || front.detail("head") == 0 && front.detail("asks") == json!(["rpc-2"])).await;

    let paid = bob().pay(0, PAYEE, 1);
    front.send(&paid).await;
    let mut receipt = pin!(held_receipt(&front, &paid));
    assert_waits(&mut receipt).await;
    world.finalize(&front).await;
    let receipt = tokio::time::timeout(std::time::Duration::from_secs(3), receipt).await;
    assert_eq!(receipt.unwrap()["blockNumber"], hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_front_with_no_rpc_node_tells_nothing_and_sends_its_clients_elsewhere() {
    let (world, _nodes, front) = start().await;
    let mut pushes = front.subscribe("eth", json!(["newHeads"])).await;
    let isolation = cut(&front, &["rpc-1", "rpc-2"]);
    until(async || !front.node.health.is_ready()).await;
    pushes.end().await;
    until(async || front.detail("rpcNodes") == json!({})).await;
    let payment = alice().pay(0, PAYEE, 1);
    assert!(is_in_doubt(&front.try_send(&payment).await) && !world.stores().has(payment.hash));
    assert_eq!(
        front.error("eth_getTransactionReceipt", json!([payment.hash])).await["code"],
        -32002
    );
    assert_eq!(front.call("eth_syncing", json!([])).await["currentBlock"], hex(0));
    drop(isolation);
    front.ready().await.send(&payment).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_front_that_alone_has_lost_the_log_is_not_ready() {
    let (_world, _nodes, front) = start().await;
    let isolation = cut(&front, &["log-1"]);
    until(async || front.detail("waitingFor") == "the log" && !front.node.health.is_ready()).await;
    drop(isolation);
    front.ready().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_ends_if_its_node_cannot_tell_whether_a_poll_was_answered() {
    for is_restarted in [false, true] {
        let (world, mut rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let filter = front.call("eth_newFilter", json!([{}])).await;
        commit_log(&world, 1);
        reach(&front, 1).await;
        // The send keeps the poll's answer at the front until the rpc node has gone.
        let send = request(1, "eth_sendRawTransactionSync", json!([bob().pay(0, PAYEE, 1).raw]));
        let batch = json!([request(0, "eth_getFilterChanges", json!([filter])), send]);
        let mut answers = pin!(front.post(batch.to_string()));
        assert_waits(&mut answers).await;
        let isolation = cut(&front, &["rpc-1"]);
        if is_restarted {
            rpc.stop().await;
            rpc = world.launch("rpc-1").await.ready().await;
        }
        until(async || front.detail("rpcNodes") == json!({})).await;
        assert_eq!(answers.await[0]["result"][0]["blockNumber"], hex(1));
        drop(isolation);
        until(async || match rpc.try_call("eth_getFilterChanges", json!([filter])).await {
            Ok(changes) => {
                assert_eq!(changes, json!([]), "the log came twice");
                false
            }
            Err(error) => error["code"] == -32001,
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_one_rpc_node_cannot_read_in_its_archive_is_put_to_another() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let folder = tempfile::tempdir().unwrap();
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    std::fs::create_dir(&archive).unwrap();
    // Her sends go to the first of these.
    let mut names = ["rpc-1", "rpc-2"];
    names.rotate_left(usize::from(alice().address[0] % 2));
    let blind = launch(&world, names[0], &archive).await;
    let _whole = world.launch(names[1]).await.ready().await;
    let paid = alice().pay(0, PAYEE, 1);
    blind.send(&paid).await;
    outlast_window(&world, blind).await;
    std::fs::rename(&archive, away).unwrap();
    let blind = launch(&world, names[0], &archive).await;
    assert!(is_in_doubt(&blind.try_send(&paid).await));

    let mut front = world.front("front-1", 2).await;
    until(async || front.detail("asks") == json!(["rpc-1", "rpc-2"])).await;
    assert_already_known(&front.resend(&paid).await.unwrap_err(), &paid);
    let rival = front.resend(&alice().pay(0, PAYEE, 2)).await.unwrap_err();
    assert_eq!(rival["data"]["reason"], "nonce_too_low");
    for client in 1..=4 {
        front = front.used_by(client);
        let receipt = front.call("eth_getTransactionReceipt", json!([paid.hash])).await;
        assert_eq!(receipt["blockNumber"], hex(1));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_of_pending_transactions_keeps_what_a_poll_that_was_given_up_held() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    let filter = front.call("eth_newPendingTransactionFilter", json!([])).await;
    let (first, second) = (alice().pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1));
    front.send(&first).await;
    rpc.wait_for_status(&first, "accepted").await;
    // The send keeps the poll's answer at the front until the client has hung up.
    let send = request(1, "eth_sendRawTransactionSync", json!([second.raw, 55_000]));
    let batch = json!([request(0, "eth_getFilterChanges", json!([filter])), send]);
    let mut given_up = Box::pin(front.post(batch.to_string()));
    while !world.stores().has(second.hash) {
        assert_waits(&mut given_up.as_mut()).await;
    }
    drop(given_up);

    let seen = std::cell::RefCell::new(Vec::new());
    until(async || {
        let changes = front.call("eth_getFilterChanges", json!([filter])).await;
        seen.borrow_mut().extend(changes.as_array().unwrap().clone());
        seen.borrow().len() >= 2
    })
    .await;
    assert_eq!(json!(seen), json!([first.hash, second.hash]));
    assert_eq!(front.call("eth_getFilterChanges", json!([filter])).await, json!([]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_outlasts_a_recovery_has_no_undone_receipt_under_the_new_number() {
    let (world, old) = World::start().await;
    let front = world.front("front-1", 1).await;
    let [undone, open] = [alice(), bob()].map(|it| it.pay(0, PAYEE, 1));
    world.stores().append(undone.clone());
    world.finalize(&front).await;
    front.send(&open).await;
    let receipts =
        [&undone, &open].map(|it| request(0, "eth_getTransactionReceipt", json!([it.hash])));
    let mut held =
        pin!(reqwest::Client::new().post(format!("{}/wallet", front.url)).json(&receipts).send());
    assert_waits(&mut held).await;
    // As when a second rpc node tells it, while the first still holds the call.
    front.node.data.note_recovery(1);
    old.stop().await;

    let response = held.await.unwrap();
    assert_eq!(response.headers()["kestrel-recovery"], "0");
    assert_eq!(response.json::<serde_json::Value>().await.unwrap()[0]["result"]["status"], hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_began_before_a_recovery_is_not_told_the_new_number() {
    let (world, rpc) = World::start().await;
    // The check then takes a second.
    world.stores().unfed_commits = 1;
    let batch =
        json!([request(0, "kestrel_checkHead", json!([])), request(1, "eth_chainId", json!([]))]);
    let recovering = async {
        for unix_s in 1.. {
            rpc.node.data.note_forced(kestrel_protocol::Role::Log, unix_s);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        replies = rpc.post(batch.to_string()) => assert_eq!(replies[0]["error"]["code"], -32002, "{replies}"),
        () = recovering => unreachable!(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_held_request_whose_front_loses_every_rpc_node_doubts_only_what_may_be_undone() {
    #[derive(PartialEq)]
    enum Log {
        Whole,
        Lost,
        Down,
    }
    for log in [Log::Whole, Log::Lost, Log::Down] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let [plain, held] = [alice(), bob()].map(|it| it.pay(0, PAYEE, 1));
        let batch = json!([
            request(0, "eth_sendRawTransaction", json!([plain.raw])),
            request(1, "eth_sendRawTransactionSync", json!([held.raw, 55_000])),
            request(2, "eth_sendRawTransaction", json!(["0x00"])),
        ]);
        let mut answers = pin!(front.post(batch.to_string()));
        while !world.stores().has(held.hash) {
            assert_waits(&mut answers).await;
        }
        assert_waits(&mut answers).await;
        // An rpc node that finds such a loss stops without a word, so the front must not hear of it.
        let _isolation = cut(&front, &["rpc-1"]);
        world.stores().log_is_down = log == Log::Down;
        if log == Log::Lost {
            let end = world.stores().end();
            world.undo_all_after(testing::genesis(testing::params(), &[]).1);
            world.stores().pad(end.0 as usize);
        }
        rpc.stop().await;

        let answers = answers.await;
        let codes = [0, 1, 2].map(|index| answers[index]["error"]["code"].as_i64());
        let accepted = if log == Log::Whole { [None, Some(4)] } else { [Some(-32010); 2] };
        assert_eq!(codes, [accepted[0], accepted[1], Some(-32003)], "{answers}");
    }
}
