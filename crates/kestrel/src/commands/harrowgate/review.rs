//! What the operator does with its certificate while Harrowgate is closed for review.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anstream::println;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Fork, Role,
    ledger::{EndReview, GetAbsentees, GetHead, GetReview, ReclaimToken, SkipLostHistory},
};

use super::refusals;

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const CALL_LIMIT: Duration = Duration::from_secs(30);

pub async fn reopen(
    cluster: &Cluster,
    without_archive: bool,
    accept_lost_refusals: bool,
) -> anyhow::Result<()> {
    let net = cluster.operator_net()?;
    let ledger = net.group(Role::Ledger);
    let started = Instant::now();
    let Some((recovery, age_ms)) = ledger.call(&GetReview, CALL_LIMIT).await? else {
        println!("Harrowgate is open already.");
        return Ok(());
    };
    let unreviewed = "Harrowgate was restored or recovered while this command waited, and stays \
        closed; review that recovery, and then run this again";
    anyhow::ensure!(started.elapsed() <= Duration::from_millis(age_ms) + FIRST_TICK, unreviewed);
    let version = ledger.call(&GetHead, CALL_LIMIT).await?.active_version;
    anyhow::ensure!(
        Fork::CarryOver.is_active_in(version),
        "Harrowgate is at protocol version {version}, since the recovery may have undone an \
         activation; run `kestrel operator activate` first"
    );
    refusals::check(&net, recovery, accept_lost_refusals).await?;
    if without_archive {
        ledger.call(&SkipLostHistory(recovery), CALL_LIMIT).await?;
    }
    let is_devnet = crate::devnet::is_devnet(cluster);
    ledger.call(&EndReview { review: recovery, is_devnet }, CALL_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, CALL_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open, in generation {}.", recovery.generation);
    if let Ok(Some(note)) = ledger.call(&GetAbsentees, CALL_LIMIT).await {
        println!("{note}.");
    }
    Ok(())
}

pub async fn reclaim_token(cluster: &Cluster, hash: B256) -> anyhow::Result<()> {
    cluster.operator_net()?.group(Role::Ledger).call(&ReclaimToken(hash), CALL_LIMIT).await?;
    println!("The operator's token is now the one with the hash {hash}.");
    Ok(())
}
