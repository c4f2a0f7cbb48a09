//! Runs in the archive, where each object is `cold/ID/OFFSET`, with its [parity](crate::parity) beside it.

use std::{collections::HashSet, io, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_machine::runs::{Object, Run};

use crate::{
    RunFile,
    file::{OBJECTS_AT_ONCE, is_object},
    format::Outline,
    parity::Group,
};

pub(crate) fn folder(id: u64) -> String {
    format!("cold/{id:016x}")
}

pub(crate) fn object_name(id: u64, object: Object) -> String {
    format!("{}/{:016}", folder(id), object.offset)
}

/// What the archive has of a run.
enum Stored {
    Object(Object),
    Parity(Group),
}

impl Stored {
    fn name_and_size(&self, id: u64) -> (String, u64) {
        match self {
            Self::Object(object) => (object_name(id, *object), object.len.into()),
            Self::Parity(group) => (group.name.clone(), group.parity_bytes()),
        }
    }

    fn of_group(group: Group) -> impl Iterator<Item = Self> {
        group.members.clone().into_iter().map(Self::Object).chain([Self::Parity(group)])
    }
}

/// The name and the size of each object.
async fn listed(store: &Archive, id: u64) -> Result<HashSet<(String, u64)>, Error> {
    let (folder, listed) = (folder(id), store.list(&folder(id)).await?.into_iter());
    Ok(listed.filter_map(|(name, size)| Some((format!("{folder}/{name}"), size?))).collect())
}

/// Says where one of these runs has lost more than its parity can rebuild. It reads only outlines and
/// listings.
pub async fn find_loss(archive: &Archive, runs: &[Run]) -> Result<Option<String>, Error> {
    for &run in runs {
        let outline = match read_outline(archive, run).await {
            Err(lost) if lost.is_loss() => return Ok(Some(lost.to_string())),
            outline => outline?,
        };
        let names = |group| Stored::of_group(group).map(|it| it.name_and_size(run.id)).collect();
        let mut losses: Vec<Vec<_>> = Group::all(run, &outline).map(names).collect();
        for store in archive.stores() {
            if !losses.is_empty() {
                let listed = listed(&store, run.id).await?;
                losses.iter_mut().for_each(|lost| lost.retain(|it| !listed.contains(it)));
                losses.retain(|lost| lost.len() > 1);
            }
        }
        if let Some([(one, _), (other, _), ..]) = losses.first().map(Vec::as_slice) {
            return Ok(Some(format!("{one} and {other} are missing or cut short")));
        }
    }
    Ok(None)
}

async fn read_outline(archive: &Archive, run: Run) -> Result<Outline, Error> {
    let check = move |it: Bytes| is_object(run.outline, &it).then(|| Outline::of_object(&it));
    let size = u64::from(run.outline.len);
    match archive.fetch(&object_name(run.id, run.outline), size, check).await {
        Err(lost) if lost.is_loss() => {
            archive.fetch(&Group::of_outline(run).name, size, check).await
        }
        outline => outline,
    }
}

impl RunFile {
    /// Stores all of it in each store.
    pub async fn upload(self: &Arc<Self>, archive: &Archive) -> io::Result<()> {
        self.store_each(archive.stores().collect(), self.stored().await?).await
    }

    async fn stored(self: &Arc<Self>) -> io::Result<Vec<Stored>> {
        Ok(Group::all(self.run, self.fetch_outline().await?).flat_map(Stored::of_group).collect())
    }

    async fn content(self: &Arc<Self>, stored: &Stored) -> io::Result<Bytes> {
        match stored {
            Stored::Object(object) => self.object(*object).await,
            Stored::Parity(group) => self.sum_of(group, None).await,
        }
    }

    async fn store_each(
        self: &Arc<Self>,
        stores: Vec<Archive>,
        all: Vec<Stored>,
    ) -> io::Result<()> {
        let stores = &stores;
        let store = |stored: Stored| async move {
            let (name, bytes) = (stored.name_and_size(self.run.id).0, self.content(&stored).await?);
            for store in stores {
                store.store(&name, bytes.clone()).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        stream::iter(all).map(store).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
    }

    /// Stores again each object that a listing lacks, or shows with another size. That can take hours,
    /// so it first tells `report` what is lost.
    pub async fn mend_listed(
        self: &Arc<Self>,
        archive: &Archive,
        report: impl Fn(String),
    ) -> io::Result<()> {
        for store in archive.stores() {
            let listed = listed(&store, self.run.id).await.map_err(io::Error::other)?;
            let mut lost = self.stored().await?;
            lost.retain(|it| !listed.contains(&it.name_and_size(self.run.id)));
            self.mend(store, lost, &report).await?;
        }
        Ok(())
    }

    /// Reads an object from each store, and stores it again where it is bad. A group's parity is read
    /// with its first member.
    pub async fn mend_read(
        self: &Arc<Self>,
        archive: &Archive,
        object: Object,
        report: impl Fn(String),
    ) -> io::Result<()> {
        let outline = self.fetch_outline().await?;
        for store in archive.stores() {
            let group = Group::all(self.run, outline).find(|it| it.members[0] == object);
            for stored in [Stored::Object(object)].into_iter().chain(group.map(Stored::Parity)) {
                let hash = match stored {
                    Stored::Object(object) => object.hash.into(),
                    Stored::Parity(_) => {
                        let parity = self.content(&stored).await?;
                        kestrel_net::blocking(move || blake3::hash(&parity)).await
                    }
                };
                let (name, size) = stored.name_and_size(self.run.id);
                let check = move |it: Bytes| (blake3::hash(&it) == hash).then_some(());
                match store.fetch(&name, size, check).await {
                    Err(lost) if lost.is_loss() => {
                        self.mend(store.clone(), vec![stored], &report).await?
                    }
                    read => read.map_err(io::Error::other)?,
                }
            }
        }
        Ok(())
    }

    async fn mend(
        self: &Arc<Self>,
        store: Archive,
        lost: Vec<Stored>,
        report: &impl Fn(String),
    ) -> io::Result<()> {
        if let Some(first) = lost.first() {
            let (count, first) = (lost.len(), first.name_and_size(self.run.id).0);
            tracing::warn!(
                count,
                first,
                "the archive has lost objects of a run; storing them again"
            );
            report(format!(
                "the archive has lost {count} objects of old rows, such as {first}, and they are being stored again"
            ));
            self.store_each(vec![store], lost).await?;
            metrics::counter!("kestrel_archive_mended_total").increment(count as u64);
        }
        Ok(())
    }
}
