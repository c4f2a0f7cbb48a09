//! A relay that has been broken into. It is the first choice of the follower in each test.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use alloy_primitives::B256;
use futures::{StreamExt, stream};
use kestrel_net::{Net, tls::Authority};
use kestrel_node::{Node, Participant, Secrets, testing::empty_genesis};
use kestrel_protocol::{
    Call, Position, Role, SecretKey,
    ledger::{FollowLedger, SignedUpdate},
    log::{FollowSignedLog, LogBatch},
};

use crate::cluster::{Cluster, Reached, cuts, eventually, sign, update};

const LIAR: &str = "rpc-0";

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
    let participant = Participant { name: "participant-01".into(), key: B256::ZERO.into() };
    let secrets = Secrets { participant: Some(participant), ..Secrets::default() };
    let follower = cluster.nodes.open(&cluster.verifiers[0], secrets, None).await;
    follower.net.follow_only(0);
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
        signed.encoded = postcard::to_stdvec(&censored(request)).unwrap().into();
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
async fn a_relay_that_repeats_an_old_heartbeat_is_left() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie = move |&FollowSignedLog { from }: &_| sign(&log, &cuts(from, from));
    assert!(follower_after(&cluster, lie).await.net.accused().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_of_another_generation_are_not_taken_and_blame_nobody() {
    let cluster = Cluster::start().await;
    let log = cluster.log.net.clone();
    let lie = move |request: &_| sign(&log, &LogBatch { generation: 1, ..censored(request) });
    assert!(follower_after(&cluster, lie).await.net.accused().is_empty());
}
