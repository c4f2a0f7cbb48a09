//! Heads are named `manifest/LINEAGE_BRANCH/A/B/C/KEY-DIGEST`, where the key grows with the history.
//!
//! The folders `A`, `B` and `C` are the key's leading digits. So four short listings find the newest
//! head however many there are, and a missing head hides no later one.

use std::{fmt, str::FromStr};

use kestrel_archive::{Archive, Error};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Lineage,
    checksum::{digest, seal, unseal},
};

pub(super) const FOLDER: &str = "manifest";
/// An empty object, which says that every history of an earlier release has been given a manifest.
const CONVERTED: &str = "manifest/converted";
const UNKNOWN: &str = "unknown";
/// After this many lost heads in a row, a reader goes on as if there were no manifest.
const MOST_LOST_HEADS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Manifest {
    /// `None` for segments of an earlier release whose pieces, which said so, have been removed.
    pub lineage: Option<Lineage>,
    /// A log that comes back on old disks keeps its lineage, and begins another branch of it.
    pub branch: u32,
}

impl Manifest {
    pub fn of(lineage: Lineage) -> Self {
        Self { lineage: Some(lineage), branch: 0 }
    }

    pub async fn all(archive: &Archive) -> Result<Vec<Self>, Error> {
        Ok(archive.list(FOLDER).await?.iter().filter_map(|(name, _)| name.parse().ok()).collect())
    }

    /// Until this holds, only a listing of the whole archive shows every history.
    pub async fn is_converted(archive: &Archive) -> Result<bool, Error> {
        match archive.find(CONVERTED).await {
            Err(error) if error.is_loss() => Ok(false),
            found => Ok(found?.is_some()),
        }
    }

    pub async fn mark_converted(archive: &Archive) -> Result<(), Error> {
        if !Self::is_converted(archive).await? {
            archive.store(CONVERTED, Default::default()).await?;
        }
        Ok(())
    }

    /// A branch of `lineage` that none of `all` is.
    pub(super) fn unused(lineage: Option<Lineage>, all: &[Self]) -> Self {
        let used = all.iter().filter(|it| it.lineage == lineage).map(|it| it.branch);
        Self { lineage, branch: used.max().map_or(0, |last| last + 1) }
    }

    /// Stores a head.
    pub async fn add(
        self,
        archive: &Archive,
        key: u64,
        head: &impl Serialize,
    ) -> Result<(), Error> {
        let (object, key) = (seal(head), format!("{key:020}"));
        let folders = [&key[..10], &key[10..13], &key[13..16]].join("/");
        let name = format!("{FOLDER}/{self}/{folders}/{key}-{}", digest(&object));
        archive.store(&name, object).await
    }

    /// The newest head that is whole.
    pub async fn newest<T: DeserializeOwned + Send + 'static>(
        self,
        archive: &Archive,
    ) -> Result<Option<T>, Error> {
        let (mut unvisited, mut lost) = (vec![(format!("{FOLDER}/{self}"), None)], 0);
        while let Some((name, size)) = unvisited.pop().filter(|_| lost < MOST_LOST_HEADS) {
            if size.is_none() {
                let listed = archive.list(&name).await?.into_iter();
                unvisited.extend(listed.map(|(child, size)| (format!("{name}/{child}"), size)));
                continue;
            }
            match archive.fetch(&name, None, |object| unseal(&object)).await {
                Err(error) if error.is_loss() => lost += 1,
                head => return head.map(Some),
            }
        }
        Ok(None)
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lineage {
            Some(lineage) => write!(f, "{lineage}_{}", self.branch),
            None => write!(f, "{UNKNOWN}_{}", self.branch),
        }
    }
}

impl FromStr for Manifest {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (lineage, branch) = text.split_once('_').ok_or(())?;
        let lineage = (lineage != UNKNOWN).then(|| lineage.parse()).transpose();
        Ok(Self { lineage: lineage.map_err(drop)?, branch: branch.parse().map_err(drop)? })
    }
}
