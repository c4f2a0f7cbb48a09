//! A relay that has been broken into. It is the first choice of the follower in each test.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use alloy_primitives::B256;
use futures::{StreamExt, stream};
use kestrel_net::{Net, tls::Authority};
use kestrel_node::{Node, Participant, Secrets, testing::empty_genesis};
use kestrel_protocol::{
    Call, Position, Role, SecretKey,
    ledger::{FollowLedger, SignedUpdate},
    log::{FollowSignedLog, LogBatch},
    terms::Terms,
};

use crate::cluster::{Cluster, Reached, cuts, eventually, sign, update};

const LIAR: &str = "rpc-0";

async fn open_follower(cluster: &Cluster) -> Node {
    let participant = Participant { name: "participant-01".into(), key: Some(B256::ZERO.into()) };
    let secrets = Secrets { participant: Some(participant), ..Secrets::default() };
    let follower = cluster.nodes.open(&cluster.verifiers[0], secrets, None).await;
    follower.net.follow_only(0);
    follower
}

/// Has the liar answer `C` with `lie` over and over, and returns a follower that has got past it.
async fn follower_after<C: Call>(
    cluster: &Cluster,
    lie: impl Fn(&C) -> C::Reply + Clone + Send + Sync + 'static,
) -> Node {
    let was_asked = Arc::new(AtomicBool::new(false));
    let asked = was_asked.clone();
    cluster.open(LIAR).await.net.handle_stream(move |_, request: C| {
        let (lie, asked) = (lie.clone(), asked.clone());
        let pauses = stream::repeat(Duration::from_millis(20)).then(tokio::time::sleep);
        std::future::ready(Ok(pauses.map(move |()| {
            asked.store(true, SeqCst);
            Ok(lie(&request))
        })))
    });
    let follower = open_follower(cluster).await;
    let reached = Reached::follow(&follower.net, &cluster.genesis);
    eventually("the liar is asked", || was_asked.load(SeqCst)).await;
    Reached::all_move_on(&[reached], "the follower reads the true feeds").await;
    follower
}

async fn assert_named(follower: Node) {
    let named = || follower.health.status().details.get("falseSources").cloned();
    eventually("the status names a source", || named().is_some()).await;
    assert_eq!(Vec::from_iter(named().unwrap().as_object().unwrap().keys()), [LIAR]);
    assert!(follower.net.shuns(LIAR));
}

/// The next records, with one left out.
fn censored(request: &FollowSignedLog) -> LogBatch {
    let mut batch = cuts(request.from, Position(request.from.0 + 5));
    batch.records.remove(2);
    batch
}

#[tokio::test(flavor = "multi_thread")]
async fn records_that_a_relay_changed_are_not_taken() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie = move |request: &FollowSignedLog| {
        let mut signed = sign(&log, &cuts(request.from, Position(request.from.0 + 5)));
        signed.encoded = kestrel_protocol::encoding::encode(&censored(request)).unwrap().into();
        signed
    };
    assert_named(follower_after(&cluster, lie).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn records_signed_by_a_relay_or_by_another_deployments_log_are_not_taken() {
    for is_foreign in [false, true] {
        let cluster = Cluster::start().await;
        let foreign = Authority::generate().unwrap().issue("log", Role::Log).unwrap();
        let signer = match is_foreign {
            true => Net::client(&foreign, cluster.nodes.topology.clone()).unwrap(),
            false => cluster.nodes.client(LIAR, Role::Rpc),
        };
        let lie = move |request: &FollowSignedLog| sign(&signer, &censored(request));
        assert_named(follower_after(&cluster, lie).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_signed_under_a_retired_authority_are_not_taken_and_accuse_nobody() {
    let cluster = Cluster::start().await;
    let retired = cluster.nodes.authority.successor().unwrap().issue("log", Role::Log).unwrap();
    let signer = Net::client(&retired, cluster.nodes.topology.clone()).unwrap();
    let old = move |request: &FollowSignedLog| sign(&signer, &censored(request));
    assert!(follower_after(&cluster, old).await.net.accused().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn true_batches_with_a_gap_are_not_taken() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie =
        move |&FollowSignedLog { from }: &_| sign(&log, &cuts(from.next(), Position(from.0 + 5)));
    assert_named(follower_after(&cluster, lie).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_harrowgate_did_not_sign_or_that_skips_one_is_not_taken() {
    let true_key = empty_genesis().1.ledger_key.unwrap();
    for (key, skipped) in [(SecretKey::from(B256::repeat_byte(9)), 0), (true_key, 1)] {
        let cluster = Cluster::start().await;
        let chain_id = cluster.genesis.params.chain_id;
        let lie = move |request: &FollowLedger| {
            let after = FollowLedger { commit: request.commit + skipped, ..*request };
            SignedUpdate::sign(chain_id, &update(&after, 100_000), &key)
        };
        assert_named(follower_after(&cluster, lie).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_cannot_name_another_key() {
    let cluster = Cluster::start().await;
    let (params, own) = (&cluster.genesis.params, SecretKey::from(B256::repeat_byte(9)));
    let (chain_id, ledger_key) = (params.chain_id, own.public().into());
    let terms = Terms { log: params.log_terms(), min_gas_price: 0, ledger_key, fee_account: None };
    let lie = move |request: &FollowLedger| {
        let mut forged = update(request, 100_000);
        forged.heartbeat.terms = Some(terms);
        SignedUpdate::sign(chain_id, &forged, &own)
    };
    let follower = follower_after(&cluster, lie).await;
    // An honest relay names another key too, just after a rotation.
    assert!(follower.net.terms().is_none() && follower.net.accused().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_repeats_an_old_heartbeat_is_left() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie = move |&FollowSignedLog { from }: &_| sign(&log, &cuts(from, from));
    assert!(follower_after(&cluster, lie).await.net.accused().is_empty());
}

/// A replica signs any range on request, and puts the present time to it.
#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_has_old_data_signed_again_and_again_is_left() {
    let cluster = Cluster::start().await;
    let (log, began) = (cluster.log.net.clone(), Instant::now());
    let now_ms = move || 1 + began.elapsed().as_millis() as u64;
    let lie = move |_: &FollowSignedLog| {
        let batch = LogBatch { end: Position(now_ms() + 5), ..cuts(Position(0), Position(5)) };
        sign(&log, &batch)
    };
    follower_after(&cluster, lie).await;

    let cluster = Cluster::start().await;
    let (chain_id, key) = (cluster.genesis.params.chain_id, empty_genesis().1.ledger_key.unwrap());
    let lie = move |_: &FollowLedger| {
        let mut old = update(&FollowLedger { commit: 1, holds_epoch: 0, holds_len: 0 }, 90);
        old.heartbeat.time_ms = now_ms();
        SignedUpdate::sign(chain_id, &old, &key)
    };
    follower_after(&cluster, lie).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_keeps_its_follower_as_far_behind_as_it_began_is_left() {
    const FAR_AHEAD: Position = Position(1 << 40);
    let cluster = Cluster::start().await;
    let (log, open_streams) = (cluster.log.net.clone(), Arc::new(()));
    let token = Arc::downgrade(&open_streams);
    // It never falls further behind, so only the log's true end shows that it is.
    cluster.open(LIAR).await.net.handle_stream(move |_, FollowSignedLog { mut from }| {
        let (log, token) = (log.clone(), token.upgrade());
        let pauses = stream::repeat(Duration::from_millis(20)).then(tokio::time::sleep);
        std::future::ready(Ok(pauses.map(move |()| {
            let (_token, end) = (&token, Position(from.0 + 1_000));
            Ok(sign(&log, &cuts(std::mem::replace(&mut from, end), end)))
        })))
    });
    let follower = open_follower(&cluster).await;
    let _reached = Reached::follow(&follower.net, &cluster.genesis);
    eventually("the liar is read", || Arc::strong_count(&open_streams) > 1).await;
    follower.net.note_end(Role::Log, FAR_AHEAD.0);
    eventually("the liar is left", || Arc::strong_count(&open_streams) == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_of_another_generation_are_not_taken_and_blame_nobody() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie = move |request: &_| sign(&log, &LogBatch { generation: 1, ..censored(request) });
    assert!(follower_after(&cluster, lie).await.net.accused().is_empty());
}
