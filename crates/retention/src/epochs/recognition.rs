//! Tells an archive that has been emptied from a chain's first.
//!
//! Both list nothing, but the first may have lost the epoch that replaced this replica. So a replica
//! keeps a file from when it has first seen its group's voters in the archive. Epochs would not do
//! for that, since the other group's leader puts those back too.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use kestrel_archive::{Archive, Created, Error};
use kestrel_net::{
    blocking,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::Role;
use tokio::time::sleep;

use super::{store::Store, voters};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Recognition {
    path: PathBuf,
    role: Role,
    has_seen_group: AtomicBool,
}

impl Recognition {
    pub fn read(node: &Node) -> Self {
        let path = node.data_dir.join("archive-seen");
        Self { has_seen_group: path.try_exists().unwrap_or(true).into(), path, role: node.role }
    }

    pub fn has_seen_group(&self) -> bool {
        self.has_seen_group.load(Relaxed)
    }

    /// Returns once the file exists.
    pub async fn learn(&self, store: &Archive) {
        if self.has_seen_group() {
            return;
        }
        while !store.names().await.is_ok_and(|names| voters::has_group(&names, self.role)) {
            sleep(LOOK_INTERVAL).await;
        }
        self.has_seen_group.store(true, Relaxed);
        let write = |path: PathBuf| blocking(move || files::replace(&path, b"", Access::Everyone));
        while write(self.path.clone()).await.is_err() {
            sleep(LOOK_INTERVAL).await;
        }
    }
}

/// The epochs as a leader sees them. Until it may serve, an emptied archive is away for it. It would
/// otherwise put its own epoch there, and then take that for proof that nothing has replaced it.
pub(super) struct Recognized<'a, F> {
    pub store: &'a Archive,
    pub recognition: &'a Recognition,
    pub may_serve: F,
}

impl<F: Fn() -> bool + Sync> Store for Recognized<'_, F> {
    async fn names(&self) -> Result<BTreeSet<String>, Error> {
        let (names, known) = (self.store.names().await?, self.recognition);
        let is_emptied = known.has_seen_group() && !voters::has_group(&names, known.role);
        match is_emptied && !(self.may_serve)() {
            true => Err(Error::Unavailable("it has been emptied".into())),
            false => Ok(names),
        }
    }

    async fn get(&self, name: String) -> Result<Option<Bytes>, Error> {
        Store::get(self.store, name).await
    }

    async fn put_new(&self, name: String, bytes: Bytes) -> Result<Created, Error> {
        Store::put_new(self.store, name, bytes).await
    }

    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        Store::put(self.store, name, bytes).await
    }
}
