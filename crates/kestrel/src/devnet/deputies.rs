//! The mandates that a devnet's participants start with.

use anyhow::Context;
use futures::future::try_join_all;
use kestrel_node::cluster::Cluster;
use std::collections::BTreeMap;

use crate::signer::Signer;

/// Signs for each participant that has never signed, so a mandate that has been ended stays so.
pub async fn give_first_mandates(cluster: &Cluster, any: u16) -> anyhow::Result<()> {
    let verifiers = cluster.nodes.iter().filter_map(|it| Some((it.participant.as_ref()?, it)));
    let give = BTreeMap::from_iter(verifiers).into_iter().map(async |(name, verifier)| {
        let signer = Signer::open(&verifier.config)?;
        let roll = signer.roll().await?;
        if roll.keys.contains_key(name) && !roll.mandates.sequences.contains_key(name) {
            signer.give_mandate(&roll, any.into(), None).await?;
        }
        anyhow::Ok(())
    });
    try_join_all(give).await.map(drop).context("--deputies")
}
