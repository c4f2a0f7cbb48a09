//! What the operator does with its certificate while Harrowgate is closed for review.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use alloy_primitives::B256;
use anstream::{eprintln, println};
use kestrel_net::Net;
use kestrel_node::{cluster::Cluster, survey};
use kestrel_protocol::{
    Fork, PublicKey, Role,
    ledger::{EndReview, GetAbsentees, GetHead, GetReview, ReclaimToken, SkipLostHistory},
};

use super::refusals;

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const CALL_LIMIT: Duration = Duration::from_secs(30);

pub async fn reopen(
    cluster: &Cluster,
    without_archive: bool,
    consent: refusals::Consent,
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
    refusals::check(&net, recovery, consent).await?;
    if without_archive {
        ledger.call(&SkipLostHistory(recovery), CALL_LIMIT).await?;
    }
    let is_devnet = crate::devnet::is_devnet(cluster);
    let (newest_keys, silent) = newest_keys(&net).await?;
    ledger.call(&EndReview { review: recovery, is_devnet, newest_keys }, CALL_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, CALL_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open, in generation {}.", recovery.generation);
    for name in silent.iter().filter(|_| !is_devnet) {
        eprintln!(
            "warning: no verifier of {name} shows its newest key, so check the key with {name}"
        );
    }
    if let Ok(Some(note)) = ledger.call(&GetAbsentees, CALL_LIMIT).await {
        println!("{note}.");
    }
    Ok(())
}

/// Each running verifier's, with its participant, and the participants of which none shows one.
async fn newest_keys(net: &Net) -> anyhow::Result<(Vec<(String, PublicKey)>, BTreeSet<String>)> {
    let (topology, http) = (net.topology(), reqwest::Client::builder().no_proxy().build()?);
    let asks = topology.nodes.iter().map(async |node| {
        let name = node.participant.clone()?;
        let mut status = survey::ask(&http, &node.name, &node.ops).await?;
        Some((name, serde_json::from_value(status.details.remove("newestKey")?).ok()?))
    });
    let keys = Vec::from_iter(futures::future::join_all(asks).await.into_iter().flatten());
    let names = topology.nodes.iter().filter_map(|node| node.participant.clone());
    let silent = names.filter(|name| !keys.iter().any(|it: &(String, _)| it.0 == *name)).collect();
    Ok((keys, silent))
}

pub async fn reclaim_token(cluster: &Cluster, hash: B256) -> anyhow::Result<()> {
    cluster.operator_net()?.group(Role::Ledger).call(&ReclaimToken(hash), CALL_LIMIT).await?;
    println!("The operator's token is now the one with the hash {hash}.");
    Ok(())
}
