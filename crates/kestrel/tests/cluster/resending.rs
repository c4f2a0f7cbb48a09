//! A send that is in doubt because the log is slow, and its resend to a node that would reject it.

use std::time::{Duration, Instant};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, U128};
use futures::future::join_all;
use kestrel::wallet::{self, DEV_KEYS};
use kestrel_faults::{Fault, Syncs};
use kestrel_net::Group;
use kestrel_protocol::{
    Position, Role,
    batch::PackedTxs,
    log::{Append, FenceMark, Publish},
};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    harness::{Devnet, eventually},
    limping::set_fault,
    stalls::excuses,
};

/// As long as an rpc node waits for the log.
const CALL_TIME: Duration = Duration::from_secs(5);
const IN_DOUBT: i64 = -32010;
const REJECTED: i64 = -32003;

/// The most sends over one link that may take the place of those that a stall has spoiled.
const SPARE_SENDS: u64 = 30;

/// A price that every node rejects, once it has looked for a copy.
const TOO_LOW: u128 = 10;

/// Payments from nonce 0 on, each with so much data that does not compress.
fn payments(devnet: &Devnet, key: B256, price: u128, count: u64, bytes: usize) -> Vec<Bytes> {
    let payment = |nonce| TxEip1559 {
        chain_id: devnet.client.cluster.chain_id,
        nonce,
        gas_limit: 21_000 + 40 * bytes as u64,
        max_fee_per_gas: price,
        max_priority_fee_per_gas: price,
        to: Address::repeat_byte(0x10).into(),
        input: rand::random_iter::<u8>().take(bytes).collect(),
        ..TxEip1559::default()
    };
    (0..count).map(|nonce| wallet::sign(key, payment(nonce)).unwrap()).collect()
}

/// Sends one batch, and gives the error code of each answer, or `None` if it says "accepted".
async fn send(devnet: &Devnet, node: &str, raws: &[Bytes]) -> Vec<Option<i64>> {
    let call = |(id, raw)| json!({ "jsonrpc": "2.0", "id": id, "method": "eth_sendRawTransaction", "params": [raw] });
    let batch = Value::from_iter(raws.iter().enumerate().map(call));
    let reply = reqwest::Client::new().post(devnet.node(node).url.as_ref().unwrap()).json(&batch);
    let answers: Vec<Value> = reply.send().await.unwrap().json().await.unwrap();
    let code = |error: &Value| {
        let is_known = error["message"].as_str()?.starts_with("already known");
        error["code"].as_i64().filter(|_| !is_known)
    };
    answers.iter().map(|answer| code(&answer["error"])).collect()
}

async fn send_until_settled(devnet: &Devnet, node: &str, raws: &[Bytes]) -> Vec<Option<i64>> {
    let settled = async || {
        Some(send(devnet, node, raws).await).filter(|codes| !codes.contains(&Some(IN_DOUBT)))
    };
    eventually("answers that are not in doubt", settled).await
}

/// No block commits, so the resend of whatever the log has is `already known`.
async fn with_no_commits() -> Devnet {
    Devnet::start(&["--faults", "--proof-latency", "600s", "--hold-time", "1800s"]).await
}

/// An append with no checks, as by a node that has yet to see the minimum price raised.
async fn append_of(log: &Group, raws: &[Bytes]) -> Append {
    let txs = kestrel_chain::identify_all(raws.to_vec()).into_iter().map(|it| it.unwrap().tx);
    let void = Append {
        heard: FenceMark { recovery: u64::MAX, count: 0 },
        round_trip_ms: 0,
        settled: Position(0),
        id: rand::random(),
        unread_from: Position(0),
        txs: PackedTxs::pack(&Vec::from_iter(txs)),
    };
    let heard = log.call(&void, Duration::from_secs(120)).await.unwrap().mark;
    Append { heard, ..void }
}

/// The fault is on every log replica but perhaps the leader.
async fn nothing_that_is_turned_away_is_accepted(
    (fault, spares_leader): (Fault, bool),
    (count, bytes): (u64, usize),
) {
    let devnet = with_no_commits().await;
    let log = devnet.acting_as("prover-1").group(Role::Log);
    let appender = devnet.acting_as("rpc-1").group(Role::Log);
    // On a busy machine an election may drop the first copy, which shows nothing.
    for key in &DEV_KEYS[1..] {
        let raws = payments(&devnet, *key, TOO_LOW, count, bytes);
        let append = append_of(&appender, &raws).await;
        let leader = devnet.leader(Role::Log).await;
        let logs = devnet.client.cluster.of_role(Role::Log).map(|node| &node.name);
        let slow = Vec::from_iter(logs.filter(|name| !spares_leader || **name != leader));
        join_all(slow.iter().map(|name| set_fault(&devnet, name, Some(fault.clone())))).await;
        // The leader learns from these how long a write takes.
        for _ in 0..2 {
            log.call(&Publish(Vec::new()), Duration::from_secs(30)).await.ok();
        }
        let first = timeout(CALL_TIME, appender.call(&append, CALL_TIME)).await;
        let is_in_doubt = !matches!(first, Ok(Ok(_)));
        let second = send(&devnet, "rpc-2", &raws).await;
        join_all(slow.iter().map(|name| set_fault(&devnet, name, None))).await;

        log.call(&Publish(Vec::new()), Duration::from_secs(120)).await.unwrap();
        let last = send_until_settled(&devnet, "rpc-2", &raws).await;
        let mut has_landed_in_doubt = false;
        for (second, last) in second.into_iter().zip(last) {
            assert!(matches!(last, None | Some(REJECTED)), "{last:?}");
            if second.is_some_and(|code| code != IN_DOUBT) {
                assert_eq!(last, Some(REJECTED), "a send was accepted after it was turned away");
            }
            has_landed_in_doubt |= is_in_doubt && last.is_none();
        }
        if has_landed_in_doubt {
            return;
        }
    }
    panic!("no send that was in doubt was ever accepted");
}

#[tokio::test]
async fn a_resend_is_not_turned_away_while_its_first_copy_waits_for_slow_syncs() {
    let slow = Fault::SlowSync { delay_ms: 6_000, only: Syncs::default() };
    nothing_that_is_turned_away_is_accepted((slow, false), (1, 0)).await;
}

#[tokio::test]
async fn a_resend_is_not_turned_away_while_its_first_copy_crosses_narrow_links() {
    let narrow = Fault::CappedLink { kbit_s: 2_500.try_into().unwrap() };
    nothing_that_is_turned_away_is_accepted((narrow, true), (29, 120_000)).await;
}

/// Each rejection raises the log's fence against whatever the distant node is appending.
#[tokio::test]
async fn a_stream_of_rejections_does_not_starve_a_distant_node() {
    let devnet = with_no_commits().await;
    let unsent = payments(&devnet, DEV_KEYS[1], TOO_LOW, 1, 0);
    let price = devnet.client.rpc::<U128>("eth_gasPrice", json!([])).await.unwrap().to();
    for (key, (delay_ms, count)) in DEV_KEYS[2..].iter().zip([(30, 40), (150, 12), (500, 6)]) {
        let raws = payments(&devnet, *key, price, count + SPARE_SENDS, 0);
        set_fault(&devnet, "rpc-1", Some(Fault::SlowLink { delay_ms, except: [].into() })).await;
        let keep_resending = async |lane| {
            tokio::time::sleep(Duration::from_millis(130) * lane).await;
            loop {
                assert_ne!(send(&devnet, "rpc-2", &unsent).await[0], None);
            }
        };
        let send_each_once = async {
            assert_eq!(send_until_settled(&devnet, "rpc-2", &unsent).await, [Some(REJECTED)]);
            let (mut errors, mut unsent) = (Vec::new(), raws.chunks(1));
            let mut judged = 0;
            while judged < count {
                let began = Instant::now();
                let raw = unsent.next().expect("more of the sends are accepted");
                let error = send(&devnet, "rpc-1", raw).await[0];
                // Over the slowest link, a send has only a few of its 8 s to spare.
                if error != Some(IN_DOUBT) || !excuses("a send in doubt", began) {
                    errors.extend(error);
                    judged += 1;
                }
            }
            errors
        };
        let errors = tokio::select! {
            _ = join_all((0..16).map(keep_resending)) => unreachable!(),
            errors = send_each_once => errors,
        };
        println!("{delay_ms} ms away, {} of {count} sends failed", errors.len());
        // On a busy machine an election may put one send in doubt.
        assert!(matches!(errors[..], [] | [IN_DOUBT]), "{errors:?}");
        set_fault(&devnet, "rpc-1", None).await;
    }
}
