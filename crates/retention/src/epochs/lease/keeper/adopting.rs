//! Gives an ID to a store from before IDs, once. Drop this when such a store has to be upgraded
//! through 0.6.0.
//!
//! Earlier releases also wrote to the empty folder of an unmounted volume, which then looks like a
//! store. So a chain adopts no place once any of its replicas has seen a store with an ID at that address.

use std::path::{Path, PathBuf};

use futures::future::join_all;
use kestrel_archive::Archive;
use kestrel_net::{
    blocking,
    files::{self, Access},
};
use kestrel_protocol::{Role, call};
use kestrel_raft::Machine;
use serde::{Deserialize, Serialize};

use super::{Keeper, calls::ASK_LIMIT};
use crate::epochs::{lease::Side, store_id};

/// Asks a replica whether it has ever seen a store with an ID on this side.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HasSeenStore(pub Side);
call!(HasSeenStore => bool, "/retention/HasSeenStore", &[Role::Log, Role::Ledger]);

fn file(data_dir: &Path, side: Side) -> PathBuf {
    data_dir.join(if side == Side::First { "first-store-seen" } else { "second-store-seen" })
}

impl<M: Machine> Keeper<M> {
    pub(super) async fn note_store(&self, side: Side) {
        let path = file(&self.node.data_dir, side);
        let note = move || match path.exists() {
            true => Ok(()),
            false => files::replace(&path, b"", Access::Everyone),
        };
        if let Err(error) = blocking(note).await {
            tracing::warn!(%error, "cannot record that the archive has an ID");
        }
    }

    pub(super) async fn has_seen_store(&self, side: Side) -> bool {
        let path = file(&self.node.data_dir, side);
        blocking(move || !matches!(path.try_exists(), Ok(false))).await
    }

    /// The looks at the store report its failures.
    pub(super) async fn adopt(&self, side: Side, store: &Archive) {
        if self.has_seen_store(side).await
            || store_id::awaits_adoption(side, store).await != Ok(true)
        {
            return;
        }
        // This replica's disk may be new.
        let (net, topology) = (&self.node.net, self.node.net.topology());
        let replicas = topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger));
        let others = replicas.filter(|it| it.name != net.name()).map(|it| net.peer(&it.name));
        let ask = |peer: kestrel_net::Peer| async move {
            matches!(peer.call(&HasSeenStore(side), ASK_LIMIT).await, Ok(true))
        };
        if !join_all(Vec::from_iter(others.map(ask))).await.contains(&true) {
            store_id::adopt(side, store).await.ok();
        }
    }
}
