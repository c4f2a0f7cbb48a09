//! Objects that are too large to hold in memory. They move in parts, each within the bounds of one call.

use std::{io, pin::pin};

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::MultipartUpload;

use crate::{
    Archive, Error,
    error::{if_present, unavailable},
    renames,
    store::Extent,
};

/// The size of each part that is read, and the least of an upload's. S3 takes none below 5 MiB.
pub const PART_BYTES: usize = 8 << 20;
/// S3 takes no more in one upload.
const MOST_PARTS: u64 = 10_000;
/// An object of unknown size gets room for this many times its estimate.
const MOST_GROWTH: u64 = 4;
/// One request to S3 brings under 100 MB/s.
const PARTS_AHEAD: usize = 4;

impl Archive {
    /// Stores an object durably, reads it back, and returns its size. Whatever had that name stays
    /// until the last part is in, and so for good if `parts` fails.
    ///
    /// The bytes are cut anew, so that an object of `most_bytes` fits one upload. The parts cannot
    /// just grow on the way, since some servers take only equal ones.
    pub async fn store_parts(
        &self,
        name: &str,
        most_bytes: u64,
        parts: impl Stream<Item = io::Result<Bytes>>,
    ) -> Result<u64, Error> {
        self.upload(name, cut(parts, PART_BYTES, most_bytes)).await
    }

    /// As [`Archive::store_parts`], where only an `estimate` of the size is known. An object that
    /// outgrows its room fails, but raises the estimate, so that a later attempt has more.
    pub async fn store_unsized(
        &self,
        name: &str,
        estimate: &mut u64,
        parts: impl Stream<Item = io::Result<Bytes>>,
    ) -> Result<u64, Error> {
        self.upload(name, cut_unsized(parts, PART_BYTES, estimate)).await
    }

    async fn upload(
        &self,
        name: &str,
        parts: impl Stream<Item = io::Result<Bytes>>,
    ) -> Result<u64, Error> {
        let stored = self.try_upload(name, parts).await;
        if stored.as_ref().is_err_and(renames::is_full) {
            // The parts are spent. This renames the object, so that the next attempt succeeds.
            self.store(name, Bytes::new()).await?;
        }
        stored
    }

    async fn try_upload(
        &self,
        name: &str,
        parts: impl Stream<Item = io::Result<Bytes>>,
    ) -> Result<u64, Error> {
        let begin = self.call(name, |store, key| async move { store.begin_upload(&key).await });
        let (mut upload, mut sent) = (begin.await?, blake3::Hasher::new());
        if let Err(error) = self.put_parts(name, &mut *upload, parts, &mut sent).await {
            self.upload_step(name, async move { upload.abort().await }).await.ok();
            return Err(error);
        }
        self.upload_step(name, async move { upload.complete().await.map(drop) }).await?;

        match self.digest(name).await? == sent.finalize() {
            true => Ok(sent.count()),
            false => Err(self.damaged(name)),
        }
    }

    /// The hash of the first store's object.
    pub(crate) async fn digest(&self, name: &str) -> Result<blake3::Hash, Error> {
        let mut hasher = blake3::Hasher::new();
        let mut parts = pin!(self.first().read_parts(name).await?);
        while let Some(part) = parts.try_next().await? {
            hasher.update(&part);
        }
        Ok(hasher.finalize())
    }

    async fn put_parts(
        &self,
        name: &str,
        upload: &mut dyn MultipartUpload,
        parts: impl Stream<Item = io::Result<Bytes>>,
        sent: &mut blake3::Hasher,
    ) -> Result<(), Error> {
        let mut parts = pin!(parts);
        while let Some(part) = parts.try_next().await.map_err(|it| Error::Source(it.to_string()))? {
            sent.update(&part);
            metrics::counter!("kestrel_archive_stored_bytes_total").increment(part.len() as u64);
            self.upload_step(name, upload.put_part(part.into())).await?;
        }
        Ok(())
    }

    /// Any failure is the store's. "Not found" here means that it has forgotten the upload.
    async fn upload_step(
        &self,
        name: &str,
        step: impl Future<Output = object_store::Result<()>> + Send + 'static,
    ) -> Result<(), Error> {
        self.call_once(name, |_, _| async { step.await.map_err(unavailable) }).await
    }

    /// An object's bytes, which the caller must check. A few parts are fetched ahead.
    pub async fn read_parts(
        &self,
        name: &str,
    ) -> Result<impl Stream<Item = Result<Bytes, Error>> + Send + use<>, Error> {
        let (size, archive, name) = (self.size(name).await?, self.clone(), name.to_owned());
        let starts = stream::iter((0..size).step_by(PART_BYTES).map(Ok));
        let parts = starts.map_ok(move |start| {
            let (archive, name) = (archive.clone(), name.clone());
            let range = start..size.min(start + PART_BYTES as u64);
            async move { archive.fetch_range(&name, range, Some).await }
        });
        Ok(parts.try_buffered(PARTS_AHEAD))
    }

    /// An object's first `len` bytes, which the caller must check, if there is one with that many.
    pub async fn read_start(&self, name: &str, len: u64) -> Result<Option<Bytes>, Error> {
        let read = self.call(name, move |store, key| async move {
            if_present(store.get(&key, Extent::Part(0..len)).await)
        });
        Ok(read.await?.flatten())
    }
}

fn cut_unsized(
    bytes: impl Stream<Item = io::Result<Bytes>>,
    least_part: usize,
    estimate: &mut u64,
) -> impl Stream<Item = io::Result<Bytes>> {
    let (most_bytes, mut count) = (MOST_GROWTH * *estimate, 0);
    let counted = bytes.map_ok(move |part: Bytes| {
        count += part.len() as u64;
        *estimate = count.max(*estimate);
        part
    });
    cut(counted, least_part, most_bytes)
}

fn cut(
    bytes: impl Stream<Item = io::Result<Bytes>>,
    least_part: usize,
    most_bytes: u64,
) -> impl Stream<Item = io::Result<Bytes>> {
    let len = least_part.max(most_bytes.div_ceil(MOST_PARTS) as usize);
    let start = (Box::pin(bytes.fuse()), Bytes::new());
    stream::try_unfold(start, move |(mut bytes, mut rest)| async move {
        let mut part = BytesMut::new();
        loop {
            part.extend_from_slice(&rest.split_to(rest.len().min(len - part.len())));
            if part.len() == len {
                break;
            }
            let Some(more) = bytes.try_next().await? else { break };
            rest = more;
        }
        Ok((!part.is_empty()).then(|| (part.freeze(), (bytes, rest))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Memory;

    /// Each byte stands for a MiB, and the store has S3's own limit on the number of parts.
    #[tokio::test]
    async fn an_object_of_any_size_that_s3_holds_fits_one_upload() {
        let (store, least_part) = (Memory::default(), PART_BYTES >> 20);
        for size in [1, 80_000, 80_001, 840_000, 5 << 20] {
            let object = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
            let bytes =
                || stream::iter(object.chunks(least_part).map(Bytes::copy_from_slice).map(Ok));
            let archive = store.archive("chain");
            let unsized_upload = archive.upload("large", cut(bytes(), least_part, 0)).await;
            assert_eq!(unsized_upload.is_ok(), size <= 80_000);
            assert_eq!(archive.upload("large", cut(bytes(), least_part, size)).await, Ok(size));
            assert!(store.objects()["chain/large"] == object);
        }
    }

    #[tokio::test]
    async fn an_object_that_outgrows_its_estimate_fits_the_next_upload() {
        let (archive, least_part) = (Memory::default().archive("chain"), PART_BYTES >> 20);
        for mut estimate in [0, 30_000] {
            for expected in [None, Some(300_000)] {
                let bytes = stream::repeat(Bytes::from_static(&[7; 10])).take(30_000).map(Ok);
                let parts = cut_unsized(bytes, least_part, &mut estimate);
                assert_eq!(archive.upload("large", parts).await.ok(), expected);
            }
        }
    }
}
