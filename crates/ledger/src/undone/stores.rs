//! What the archive has of the lost histories. Each of its stores may have the only copy of a record.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use futures::future::join_all;
use kestrel_archive::{Archive, Error, Location, Settings};
use kestrel_node::{Node, archive::folder_of};
use kestrel_protocol::{Role, TxHash};
use kestrel_raft::admin::Origin;
use kestrel_refusals::{
    Evidence, Restored,
    archived::{self, Object},
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::chain::Chain;
use crate::{backup::Ends, rules::GenesisConfig};

/// The operator waits for a search, so a store that is this slow to answer at all counts as away.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct Stores {
    ends: Ends,
    settings: Settings,
    /// The rpc nodes' folder, as it was opened where the ledger's own then was.
    of_rpc_nodes: Mutex<Option<(Location, Archive)>>,
}

/// The folder of the rpc nodes' entries in each store, until that store fails a fetch.
#[derive(Default)]
pub(super) struct Entries(Mutex<Vec<Option<Archive>>>);

impl Stores {
    /// `archive` is the ledger's own folder.
    pub fn new(node: &Node, config: Arc<GenesisConfig>, archive: Option<&Archive>) -> Option<Self> {
        let origin = Origin { role: node.role, genesis: node.genesis.hash };
        let ends = Ends { archive: archive?.clone(), origin, config };
        Some(Self { ends, settings: node.archive.clone()?, of_rpc_nodes: Mutex::default() })
    }

    /// Nothing else on a replica uses the rpc nodes' folder, so a handle of it would miss a move. It
    /// is therefore opened where the ledger's own folder has got to.
    fn entries(&self) -> Result<Vec<Archive>, Error> {
        let url = self.ends.archive.location().unwrap_or_else(|| self.settings.url.clone());
        let mut opened = self.of_rpc_nodes.lock();
        let archive = match &*opened {
            Some((place, archive)) if *place == url => archive,
            _ => {
                let settings = Settings { url: url.clone(), ..self.settings.clone() };
                let folder = folder_of(Role::Rpc, self.ends.origin.genesis);
                &opened.insert((url, Archive::follow(&settings, &folder)?)).1
            }
        };
        Ok(archive.part(archived::FOLDER).stores().collect())
    }

    /// A store that cannot be opened has failed [`Stores::read`] too.
    pub fn begin_fetching(&self) -> Entries {
        Entries(Mutex::new(self.entries().into_iter().flatten().map(Some).collect()))
    }

    /// Reads every store that answers, and fails if any does not.
    pub async fn read(&self, chain: &Chain, evidence: &Mutex<Evidence>) -> anyhow::Result<()> {
        let stores = self.entries()?;
        let reads = stores.iter().map(|entries| read_entries(entries, chain, evidence));
        let mut reads = join_all(Vec::from_iter(reads)).await.into_iter();
        reads.next().transpose()?;
        let second = reads.next().transpose().context("its second store fails");
        let own = &self.ends.archive;
        let archive = if second.is_ok() { own.listing_both() } else { own.first() };
        read_ends(&Ends { archive, ..self.ends.clone() }, chain, evidence).await?;
        second.map(drop)
    }
}

impl Entries {
    /// The object's hashes, from any store. A store that has gone away is given up, so that the other
    /// fetches do not wait for it.
    pub async fn fetch(&self, object: &Object) -> Option<Vec<TxHash>> {
        let count = self.0.lock().len();
        for index in 0..count {
            let Some(store) = self.0.lock()[index].clone() else { continue };
            match object.fetch(&store).await {
                Ok(hashes) => return Some(hashes),
                Err(error) => {
                    tracing::warn!(%error, "cannot read what an undone block refused");
                    self.0.lock()[index].take_if(|_| !error.is_loss());
                }
            }
        }
        None
    }
}

async fn read_entries(
    entries: &Archive,
    chain: &Chain,
    evidence: &Mutex<Evidence>,
) -> anyhow::Result<()> {
    let histories = timeout(FIRST_CALL_LIMIT, archived::histories(entries)).await;
    for history in histories.context("it does not answer")?? {
        let (mut last_ms, mut has_met_chain) = (0, false);
        let are_needless = |objects: &[Object]| {
            let mut blocks = objects.iter().map(|it| it.sealed.block);
            let times_ms = blocks.clone().map(|it| it.timestamp_s.saturating_mul(1000));
            last_ms = times_ms.fold(last_ms, u64::max);
            // An expiry is filed under the head of its time, which may be well before its own block.
            let meets_chain = blocks.any(|it| chain.has(it.number, it.hash));
            (last_ms > 0 && chain.ignores(history, last_ms))
                || std::mem::replace(&mut has_met_chain, meets_chain)
        };
        let objects = archived::list(entries, history, are_needless).await?;
        let mut evidence = evidence.lock();
        objects.into_iter().for_each(|object| evidence.add_object(object));
    }
    Ok(())
}

async fn read_ends(ends: &Ends, chain: &Chain, evidence: &Mutex<Evidence>) -> anyhow::Result<()> {
    let is_wanted = |history, last_ms| chain.has_lost(history) && !chain.ignores(history, last_ms);
    for (history, end) in ends.read(is_wanted).await? {
        let mut evidence = evidence.lock();
        if let Some((number, hash, time_ms)) = end.head {
            evidence.add_archived_head(history, number, hash, time_ms);
        }
        end.commits.into_iter().for_each(|commit| evidence.add_commit(history, commit));
        end.opened_at.into_iter().for_each(|position| evidence.add_opening(history, position));
    }
    Ok(())
}
