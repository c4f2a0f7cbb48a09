//! What the operator does with its certificate while Harrowgate is closed for review.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anstream::{eprintln, println};
use kestrel_net::Net;
use kestrel_node::{cluster::Cluster, survey};
use kestrel_protocol::{
    Fork, PublicKey, Role,
    ledger::{
        EndReview, GetAbsentees, GetConfirmers, GetHead, GetReview, ReclaimToken, SkipLostHistory,
    },
};

use super::{
    consent::{self, Consent},
    refusals::{self, Expiries},
};

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
/// A replica reports once a second on a run that it cannot fetch.
const OLD_ROWS_WAIT: Duration = Duration::from_secs(3);
const CALL_LIMIT: Duration = Duration::from_secs(30);
const AWAITS_LOG: &str = "no block opens until the log has reported to it. Start the log, and run this \
    again if `kestrel status` then asks for it";

pub async fn reopen(
    cluster: &Cluster,
    without_archive: bool,
    flags: consent::Flags,
) -> anyhow::Result<()> {
    let (net, consent) = (cluster.operator_net()?, Consent::new(flags, cluster));
    let ledger = net.group(Role::Ledger);
    let started = Instant::now();
    let Some((recovery, age_ms)) = ledger.call(&GetReview, CALL_LIMIT).await? else {
        match refusals::check_expiries(&net, &consent).await? {
            Expiries::NeverAwaited => println!("Harrowgate is open already."),
            Expiries::Listed => println!("Harrowgate is open, and blocks go on."),
            Expiries::AwaitTheLog => anyhow::bail!("Harrowgate is open, but {AWAITS_LOG}"),
        }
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
    if refusals::check_expiries(&net, &consent).await? == Expiries::AwaitTheLog {
        eprintln!("warning: Harrowgate may reopen, but {AWAITS_LOG}.");
    }
    let findings = refusals::check(&net, recovery, &consent).await?;
    let accepted = (!consent::is_needless(recovery)).then(|| findings.name());
    let granted = findings.granted;
    if without_archive {
        ledger.call(&SkipLostHistory(recovery), CALL_LIMIT).await?;
    } else {
        check_old_rows(&net).await?;
    }
    let is_devnet = crate::devnet::is_devnet(cluster);
    let has_one_officer = kestrel_net::files::read_genesis(&cluster.genesis)?.single_officer;
    let newest_keys = if has_one_officer { Vec::new() } else { newest_keys(&net).await? };
    let end = EndReview { review: recovery, is_devnet, newest_keys, granted, accepted };
    ledger.call(&end, CALL_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, CALL_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open, in generation {}.", recovery.generation);
    if let Ok(Some(note)) = ledger.call(&GetAbsentees, CALL_LIMIT).await {
        println!("{note}.");
    }
    Ok(())
}

/// Restoring again loses nothing now, but later it would undo all that the chain has done meanwhile.
/// The runs of an old chain take hours to fetch, so this goes by what the replicas have found so far.
async fn check_old_rows(net: &Net) -> anyhow::Result<()> {
    let (topology, http) = (net.topology(), reqwest::Client::builder().no_proxy().build()?);
    let started = Instant::now();
    loop {
        let asks = topology.of_role(Role::Ledger).map(|it| survey::ask(&http, &it.name, &it.ops));
        let all = futures::future::join_all(asks).await.into_iter().flatten();
        let all = Vec::from_iter(all);
        if all.iter().any(|it| it.ready && !it.details.contains_key("coldRunsToFetch")) {
            return Ok(());
        } else if started.elapsed() >= OLD_ROWS_WAIT {
            let problem = all.iter().find_map(|it| it.details.get("coldProblem")?.as_str());
            return problem.map_or(Ok(()), |problem| {
                anyhow::bail!(
                    "{problem}. The first command that needs those rows would stop the chain, so \
                     Harrowgate stays closed. Put back what the archive has lost, or remove it and \
                     restore again. To go on all the same, give --without-archive"
                )
            });
        }
        tokio::time::sleep(refusals::POLL).await;
    }
}

/// Each running verifier's, with its participant. It waits a while for one of each participant.
async fn newest_keys(net: &Net) -> anyhow::Result<Vec<(String, PublicKey)>> {
    let (topology, http) = (net.topology(), reqwest::Client::builder().no_proxy().build()?);
    let confirmers = net.group(Role::Ledger).call(&GetConfirmers, CALL_LIMIT).await?;
    let started = Instant::now();
    loop {
        let asks = topology.nodes.iter().map(async |node| {
            let name = node.participant.clone()?;
            let mut status = survey::ask(&http, &node.name, &node.ops).await?;
            Some((name, serde_json::from_value(status.details.remove("newestKey")?).ok()?))
        });
        let keys = Vec::from_iter(futures::future::join_all(asks).await.into_iter().flatten());
        let is_shown = |name: &String| keys.iter().any(|(shown, _)| shown == name);
        if confirmers.keys().all(is_shown) || started.elapsed() >= refusals::STARTING_WAIT {
            return Ok(keys);
        }
        tokio::time::sleep(refusals::POLL).await;
    }
}

pub async fn reclaim_token(cluster: &Cluster, hash: B256) -> anyhow::Result<()> {
    cluster.operator_net()?.group(Role::Ledger).call(&ReclaimToken(hash), CALL_LIMIT).await?;
    println!("The operator's token is now the one with the hash {hash}.");
    Ok(())
}
