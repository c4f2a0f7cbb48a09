//! Writes to a bucket in the way that its server takes, which its first refusals show.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    MultipartUpload, ObjectStore, PutMode, PutMultipartOptions, Result,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    path::Path,
    retry::{RetryContext, RetryFailure, RetryPolicy},
};

use crate::{bucket::reply, calls::INSIST_FOR};

const PART_PAUSE: Duration = Duration::from_secs(1);
/// S3 gives status 400 to a part whose bytes stood still. The library does not show which 400 it was.
const BAD_REQUEST_ATTEMPTS: usize = 3;

pub(crate) struct Puts {
    plain: AmazonS3,
    with_checksums: AmazonS3,
    /// A bucket with Object Lock demands them, and some other servers refuse them.
    needs_checksums: AtomicBool,
    refuses_conditions: AtomicBool,
}

impl Puts {
    pub fn new(plain: AmazonS3, builder: AmazonS3Builder) -> Result<Self> {
        let with_checksums = builder.with_checksum_algorithm(Checksum::SHA256).build()?;
        let (needs_checksums, refuses_conditions) = Default::default();
        Ok(Self { plain, with_checksums, needs_checksums, refuses_conditions })
    }

    fn client(&self, has_checksums: bool) -> &AmazonS3 {
        if has_checksums { &self.with_checksums } else { &self.plain }
    }

    /// With `only_if_absent`, a server that knows that condition keeps an object which it has.
    pub async fn put(&self, key: &Path, bytes: Bytes, only_if_absent: bool) -> Result<()> {
        loop {
            let has_checksum = self.needs_checksums.load(Relaxed);
            let has_condition = only_if_absent && !self.refuses_conditions.load(Relaxed);
            let mode = if has_condition { PutMode::Create } else { PutMode::Overwrite };
            let put = self.client(has_checksum).put_opts(key, bytes.clone().into(), mode.into());
            let Err(error) = put.await else { return Ok(()) };
            let learnt = match reply(&error) {
                // The library also says "already exists" for a 409, after which nothing need exist.
                Some((304 | 412, _)) => return Ok(()),
                Some((400, body)) if !has_checksum && body.contains("Content-MD5") => {
                    &self.needs_checksums
                }
                Some((status, body))
                    if has_condition && (status == 501 || body.contains("NotImplemented")) =>
                {
                    &self.refuses_conditions
                }
                _ => return Err(error),
            };
            learnt.store(true, Relaxed);
        }
    }

    pub async fn begin_upload(&self, key: &Path) -> Result<Box<dyn MultipartUpload>> {
        let options = PutMultipartOptions::default().with_retry_policy(Arc::new(RepeatParts));
        self.client(self.needs_checksums.load(Relaxed)).put_multipart_opts(key, options).await
    }
}

/// A part that fails costs all the earlier ones, so even a node repeats it, within its call's limit.
#[derive(Debug)]
struct RepeatParts;

#[async_trait]
impl RetryPolicy for RepeatParts {
    async fn retry(&self, RetryContext { failure, elapsed, attempt, .. }: RetryContext) -> bool {
        let may_pass = match failure {
            RetryFailure::Status(status) if status == 400 => attempt < BAD_REQUEST_ATTEMPTS,
            RetryFailure::Status(status) => matches!(status.as_u16(), 408 | 429 | 500..),
            _ => true,
        };
        let repeats = may_pass && elapsed < INSIST_FOR;
        if repeats {
            tokio::time::sleep(PART_PAUSE).await;
        }
        repeats
    }
}
