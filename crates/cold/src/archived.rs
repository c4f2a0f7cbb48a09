//! Runs in the archive, where each object is `cold/ID/OFFSET`.

use std::{collections::HashMap, io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_machine::runs::{Object, Run};

use crate::{
    RunFile,
    file::{OBJECTS_AT_ONCE, is_object},
};

fn folder(id: u64) -> String {
    format!("cold/{id:016x}")
}

pub(crate) fn object_name(id: u64, object: Object) -> String {
    format!("{}/{:016}", folder(id), object.offset)
}

/// The size of each listed object, by its offset.
async fn sizes(store: &Archive, id: u64) -> Result<HashMap<u64, u64>, Error> {
    let listed = store.list(&folder(id)).await?.into_iter();
    Ok(listed.filter_map(|(name, size)| Some((name.parse().ok()?, size?))).collect())
}

fn stores(archive: &Archive) -> impl Iterator<Item = Archive> + use<> {
    [archive.first()].into_iter().chain(archive.second().cloned())
}

/// Says where one of these runs has an object that is missing or cut short in every store. The objects
/// of a run follow each other, so this reads only listings.
pub async fn find_loss(archive: &Archive, runs: &[Run]) -> Result<Option<String>, Error> {
    for run in runs {
        let (mut listings, mut reached) = (Vec::new(), 0);
        for store in stores(archive) {
            if reached < run.bytes() {
                listings.push(sizes(&store, run.id).await?);
            }
            let is_start =
                |at: &u64| *at == run.bytes() || listings.iter().any(|it| it.contains_key(at));
            let next = |at| {
                listings
                    .iter()
                    .filter_map(|it| Some(at + it.get(&at)?))
                    .find(|end| *end > at && is_start(end))
            };
            reached = std::iter::successors(Some(0), |at| next(*at)).last().unwrap_or(0);
        }
        if reached != run.bytes() {
            let (folder, name) = (folder(run.id), format!("{reached:016}"));
            return Ok(Some(format!(
                "{folder}/{name}, or the object after it, is missing or cut short"
            )));
        }
    }
    Ok(None)
}

impl RunFile {
    /// Stores all of it in each store.
    pub async fn upload(self: &Arc<Self>, archive: &Archive) -> io::Result<()> {
        self.store_each(stores(archive).collect(), self.objects().await?).await
    }

    async fn store_each(
        self: &Arc<Self>,
        stores: Vec<Archive>,
        objects: Vec<Object>,
    ) -> io::Result<()> {
        let stores = &stores;
        let store = |object: Object| async move {
            let (name, bytes) = (object_name(self.run.id, object), self.object(object).await?);
            for store in stores {
                store.store(&name, bytes.clone()).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        stream::iter(objects).map(store).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
    }

    /// Stores again each object that a listing lacks, or shows with another size.
    pub async fn mend_listed(self: &Arc<Self>, archive: &Archive) -> io::Result<()> {
        for store in stores(archive) {
            let listed = sizes(&store, self.run.id).await.map_err(io::Error::other)?;
            let mut lost = self.objects().await?;
            lost.retain(|it| listed.get(&it.offset) != Some(&it.len.into()));
            self.mend(store, lost).await?;
        }
        Ok(())
    }

    /// Reads an object from each store, and stores it again where it is bad.
    pub async fn mend_read(self: &Arc<Self>, archive: &Archive, object: Object) -> io::Result<()> {
        let (name, size) = (object_name(self.run.id, object), u64::from(object.len));
        for store in stores(archive) {
            match store.fetch(&name, size, move |it| is_object(object, &it).then_some(())).await {
                Err(lost) if lost.is_loss() => self.mend(store, vec![object]).await?,
                read => read.map_err(io::Error::other)?,
            }
        }
        Ok(())
    }

    async fn mend(self: &Arc<Self>, store: Archive, lost: Vec<Object>) -> io::Result<()> {
        if let Some(first) = lost.first() {
            let (count, first) = (lost.len(), object_name(self.run.id, *first));
            tracing::warn!(
                count,
                first,
                "the archive has lost objects of a run; storing them again"
            );
            self.store_each(vec![store], lost).await?;
            metrics::counter!("kestrel_archive_mended_total").increment(count as u64);
        }
        Ok(())
    }
}
