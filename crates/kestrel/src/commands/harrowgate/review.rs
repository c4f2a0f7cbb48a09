//! What the operator does with its certificate while Harrowgate is closed for review.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anstream::{eprintln, println};
use anyhow::Context;
use futures::future::join_all;
use kestrel_net::Net;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Fork, Role,
    ledger::{
        Absentees, GetAbsentees, GetHead, GetReview, ReclaimToken, Recovery, Reopen,
        SkipLostHistory,
    },
    undone::{ReportRefused, Search},
};

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const CALL_LIMIT: Duration = Duration::from_secs(30);
/// An rpc node that gets no further for this long is given up.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

pub async fn reopen(cluster: &Cluster, without_archive: bool) -> anyhow::Result<()> {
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
    // The operator of a devnet has every party's token anyway.
    if !crate::devnet::is_devnet(cluster) {
        check_absentees(&net).await?;
    }
    let topology = net.topology();
    join_all(topology.of_role(Role::Rpc).map(|it| report_refused(&net, &it.name, recovery))).await;
    if without_archive {
        ledger.call(&SkipLostHistory(recovery), CALL_LIMIT).await?;
    }
    ledger.call(&Reopen(recovery), CALL_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, CALL_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open, in generation {}.", recovery.generation);
    if let Ok(Absentees { note: Some(note), .. }) = ledger.call(&GetAbsentees, CALL_LIMIT).await {
        println!("{note}.");
    }
    Ok(())
}

async fn check_absentees(net: &Net) -> anyhow::Result<()> {
    let awaited = net.group(Role::Ledger).call(&GetAbsentees, CALL_LIMIT).await;
    let awaited = awaited.context("no ledger replica of this release answers")?.awaited;
    let Some(example) = awaited.last() else { return Ok(()) };
    anyhow::bail!(
        "the recovery may have revived any token, and these parties have no new one: {}, such as \
         {example}. Run `kestrel operator activate`, since protocol version 6 can reopen without \
         them. Or else have both officers and every bank replace their tokens",
        awaited.len()
    )
}

/// Waits until an rpc node has told Harrowgate what undone blocks refused, or the review is over.
async fn report_refused(net: &Net, name: &str, review: Recovery) {
    let (node, ledger, mut heard) = (net.peer(name), net.group(Role::Ledger), Instant::now());
    let mut last = None;
    let problem = loop {
        match node.call(&ReportRefused(review), SILENCE_LIMIT).await {
            Ok(Search::Done { is_whole: true }) => return,
            Ok(Search::Done { .. }) => break "could report only some of the refusals".into(),
            Ok(search) if last != Some(search) => (last, heard) = (Some(search), Instant::now()),
            _ if heard.elapsed() < SILENCE_LIMIT => {}
            Ok(_) => break "cannot compare its blocks with Harrowgate's".into(),
            Err(error) => break format!("is silent ({error})"),
        }
        tokio::time::sleep(POLL).await;
        if !matches!(ledger.call(&GetReview, CALL_LIMIT).await, Ok(Some((it, _))) if it == review) {
            return;
        }
    };
    eprintln!(
        "warning: {name} {problem}. A transaction that an undone block refused can run again, unless \
         another rpc node has reported it."
    );
}

pub async fn reclaim_token(cluster: &Cluster, hash: B256) -> anyhow::Result<()> {
    cluster.operator_net()?.group(Role::Ledger).call(&ReclaimToken(hash), CALL_LIMIT).await?;
    println!("The operator's token is now the one with the hash {hash}.");
    Ok(())
}
