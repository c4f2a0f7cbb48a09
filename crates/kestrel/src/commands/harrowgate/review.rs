//! What the operator does with its certificate while Harrowgate is closed for review.

use std::time::Duration;

use alloy_primitives::B256;
use anstream::println;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Role,
    ledger::{GetHead, GetReview, ReclaimToken, Reopen, SkipLostHistory},
};

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const CALL_LIMIT: Duration = Duration::from_secs(30);

pub async fn reopen(
    cluster: &Cluster,
    without_archive: bool,
    keep_version: bool,
) -> anyhow::Result<()> {
    let ledger = cluster.operator_net()?.group(Role::Ledger);
    let started = std::time::Instant::now();
    let Some((recovery, age_ms)) = ledger.call(&GetReview, CALL_LIMIT).await? else {
        println!("Harrowgate is open already.");
        return Ok(());
    };
    let unreviewed = "Harrowgate was restored or recovered while this command waited, and stays \
        closed; review that recovery, and then run this again";
    anyhow::ensure!(started.elapsed() <= Duration::from_millis(age_ms) + FIRST_TICK, unreviewed);
    let version = ledger.call(&GetHead, CALL_LIMIT).await?.active_version;
    anyhow::ensure!(
        keep_version || version >= 5,
        "Harrowgate is at protocol version {version}, and the recovery may have undone an \
         activation. Before version 5 the operator can spend with the banks' first tokens, and \
         tokens that the lost history replaced work again. Run `kestrel operator activate` first, \
         or accept that with --keep-version"
    );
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
