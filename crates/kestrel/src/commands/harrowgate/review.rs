//! What the operator does with its certificate while Harrowgate is closed for review.

use std::time::Duration;

use alloy_primitives::B256;
use anstream::println;
use kestrel_ledger::rules::review_pass;
use kestrel_net::files;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Role,
    ledger::{GetReview, ReclaimToken, Reopen, SkipLostHistory},
    log::NodeSignature,
};

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const CALL_LIMIT: Duration = Duration::from_secs(30);

pub async fn reopen(cluster: &Cluster, without_archive: bool) -> anyhow::Result<()> {
    let ledger = cluster.operator_net()?.group(Role::Ledger);
    let started = std::time::Instant::now();
    let Some((recovery, age_ms)) = ledger.call(&GetReview, CALL_LIMIT).await? else {
        println!("Harrowgate is open already.");
        return Ok(());
    };
    let unreviewed = "Harrowgate was restored or recovered while this command waited, and stays \
        closed; review that recovery, and then run this again";
    anyhow::ensure!(started.elapsed() <= Duration::from_millis(age_ms) + FIRST_TICK, unreviewed);
    if without_archive {
        ledger.call(&SkipLostHistory(recovery), CALL_LIMIT).await?;
    }
    ledger.call(&Reopen(recovery), CALL_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, CALL_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open, in generation {}.", recovery.generation);
    Ok(())
}

pub async fn reclaim_token(cluster: &Cluster, hash: B256) -> anyhow::Result<()> {
    cluster.operator_net()?.group(Role::Ledger).call(&ReclaimToken(hash), CALL_LIMIT).await?;
    println!("The operator's token is now the one with the hash {hash}.");
    Ok(())
}

/// Vouches for a token during the present review, if there is one.
pub async fn pass(cluster: &Cluster, token_hash: B256) -> anyhow::Result<Option<NodeSignature>> {
    let (net, genesis) = (cluster.operator_net()?, files::read_genesis(&cluster.genesis)?);
    let review = net.group(Role::Ledger).call(&GetReview, CALL_LIMIT).await?;
    Ok(review.map(|(it, _)| net.sign(review_pass(genesis.hash, it, token_hash).as_bytes())))
}
