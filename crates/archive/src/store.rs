//! What the archive asks of a folder or a bucket.
//!
//! Each store sorts its own failures into missing, unreadable and unavailable, since only it can tell
//! them apart. The caller adds the time limits and the checks.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{MultipartUpload, path::Path};

use crate::Error;

/// What a listing says of an object. Any write changes it, but decay does not. Both fields are 0 for
/// a file that cannot be examined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// By the archive's own clock.
    pub written_us: i64,
    pub bytes: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Extent {
    /// The whole object, unless it has more bytes than this.
    Whole(u64),
    Part(Range<u64>),
}

impl Extent {
    /// The bytes to read from an object of this size, unless it is too long or too short.
    pub fn within(&self, size: u64) -> Option<Range<u64>> {
        match self {
            Self::Whole(most) => (size <= *most).then_some(0..size),
            Self::Part(range) => (range.end <= size).then(|| range.clone()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfPresent {
    Replace,
    /// The put succeeds and changes nothing. Of two at once, a bucket may let either replace the other.
    Keep,
    /// As `Keep`, and of two at once only one ever takes effect.
    Lose,
}

/// Part of a listing, in any order. A folder has no stamp.
pub(crate) struct Page {
    pub entries: Vec<(String, Option<Stamp>)>,
    /// The token that asks for the next page, if there is one.
    pub next: Option<String>,
}

#[async_trait]
pub(crate) trait Store: Send + Sync {
    /// Whether calls are requests to a server, which can be cancelled, and which it may throttle. A
    /// folder's are system calls, and its file system does any retrying.
    fn is_remote(&self) -> bool {
        true
    }

    /// Where it was at the last call, if it follows moves.
    fn location(&self) -> Option<crate::Location> {
        None
    }

    /// `None` means that the object's size does not fit `extent`.
    async fn get(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error>;

    /// As [`Store::get`], for bytes that will still be there after a move that is under way.
    async fn get_lasting(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        self.get(key, extent).await
    }

    async fn size(&self, key: &Path) -> Result<u64, Error>;

    /// Atomic, and whatever has this key afterwards is durable.
    async fn put(&self, key: &Path, bytes: Bytes, if_present: IfPresent) -> Result<(), Error>;

    async fn begin_upload(&self, key: &Path) -> Result<Box<dyn MultipartUpload>, Error>;

    /// What lies directly in `folder`. The store may leave out the names up to `after`.
    async fn list(&self, folder: &Path, after: &str, token: Option<String>) -> Result<Page, Error>;
}
