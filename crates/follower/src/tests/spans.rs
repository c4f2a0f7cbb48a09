//! A state that is large enough to come from several peers.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alloy_primitives::{Address, U256};
use kestrel_net::CallError;
use kestrel_node::Node;
use kestrel_state::State;

use super::History;
use super::cluster::{Cluster, OPTIONS};
use super::starting::LONG;
use crate::snapshot::{GetSnapshot, GetSpan, Part};
use crate::{Checkpoints, snapshot};

async fn large_cluster() -> (Cluster, State) {
    let cluster = Cluster::new(History::with_more_wallets(LONG, 40_000)).await;
    let state = cluster.history().head().state.clone();
    assert!(state.spans().len() > 8);
    (cluster, state)
}

/// An honest peer, except that its spans are of `state`, and it sends only the first `most` of them.
async fn peer(
    cluster: &Cluster,
    name: &str,
    state: &State,
    most: usize,
) -> (Node, Arc<AtomicUsize>) {
    let (node, asked) = (cluster.open(name).await, Arc::new(AtomicUsize::new(0)));
    snapshot::serve(&node.net, 0, Checkpoints::unsaved(cluster.history().head().clone()).offered());
    let (state, count) = (state.clone(), asked.clone());
    node.net.handle(move |_, GetSpan { span, .. }| {
        let bytes = (count.fetch_add(1, Relaxed) < most).then(|| state.encode_span(&span).unwrap());
        ready(bytes.map(Into::into).ok_or(CallError::Unavailable("gone".into())))
    });
    (node, asked)
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_that_each_fail_before_the_end_give_a_whole_state_together() {
    let (cluster, state) = large_cluster().await;
    for name in ["twin", "standby"] {
        let (node, _) = peer(&cluster, name, &state, state.spans().len() - 2).await;
        node.net
            .handle(|_, _: GetSnapshot| ready(Err::<Part, _>(CallError::Unavailable("no".into()))));
    }
    assert_eq!(cluster.catch_up(&cluster.open("new").await, OPTIONS).await.0, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_builder_lends_its_state_in_spans() {
    let (cluster, _) = large_cluster().await;
    let net = cluster.open("old").await.net;
    snapshot::serve(&net, 0, Checkpoints::unsaved(cluster.history().head().clone()).offered());
    net.handle(|_, _: GetSnapshot| ready(Err::<Part, _>(CallError::Unavailable("no".into()))));
    assert_eq!(cluster.catch_up(&cluster.open("new").await, OPTIONS).await.0, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn false_spans_cost_one_attempt_and_no_honest_peer_is_named() {
    let (cluster, state) = large_cluster().await;
    let forged = state.with_wallets(&[Address::repeat_byte(9)], U256::ONE);
    let _honest = peer(&cluster, "twin", &state, 0).await;
    let (_liar, asked) = peer(&cluster, "standby", &forged, usize::MAX).await;
    let node = cluster.open("new").await;
    assert_eq!(cluster.catch_up(&node, OPTIONS).await.0, 6);
    assert!(asked.load(Relaxed) > 0 && !node.net.accused().contains_key("twin"));
}
