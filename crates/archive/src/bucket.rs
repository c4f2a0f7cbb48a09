//! The part of a bucket that an archive's URL names.

use std::sync::Arc;

use object_store::{ObjectStore, Result, path::Path, prefix::PrefixStore};
use tokio::sync::OnceCell;

pub(crate) struct Bucket {
    store: Arc<dyn ObjectStore>,
    /// As the URL has it, with its escapes.
    path: String,
    /// The folder under that path which the caller uses.
    part: Path,
    rooted: OnceCell<Arc<dyn ObjectStore>>,
}

impl Bucket {
    pub fn new(store: Arc<dyn ObjectStore>, path: &str, part: &str) -> Self {
        Self { store, path: path.into(), part: part.into(), rooted: OnceCell::new() }
    }

    /// Release 0.2.0 escaped the path a second time. What it has stored there stays in use.
    pub async fn open(&self) -> Result<Arc<dyn ObjectStore>> {
        let root = async || {
            let at =
                |path| Arc::new(PrefixStore::new(self.store.clone(), path)) as Arc<dyn ObjectStore>;
            let escaped = Path::from(self.path.as_str());
            let plain = Path::from_url_path(&self.path).ok().filter(|plain| *plain != escaped);
            let escaped = at(escaped);
            let Some(plain) = plain else { return Ok(escaped) };
            let old = escaped.list_with_delimiter(Some(&self.part)).await?;
            let is_unused = old.objects.is_empty() && old.common_prefixes.is_empty();
            Ok(if is_unused { at(plain) } else { escaped })
        };
        self.rooted.get_or_try_init(root).await.cloned()
    }
}

#[cfg(test)]
mod tests {
    use object_store::{ObjectStoreExt, memory::InMemory};

    use super::*;
    use crate::Location;

    #[tokio::test]
    async fn a_path_with_an_accent_means_itself_unless_the_last_release_has_used_it() {
        let Ok(Location::S3 { path, .. }) = "s3://bucket/zürich west".parse() else { panic!() };
        let store = Arc::new(InMemory::new());
        for (key, part) in [("zürich west", "moved"), ("z%25C3%25BCrich%2520west", "old")] {
            let key = Path::parse(format!("{key}/{part}/first")).unwrap();
            store.put(&key, "history".into()).await.unwrap();
            let bucket = Bucket::new(store.clone(), &path, part).open().await.unwrap();
            assert_eq!(bucket.head(&format!("{part}/first").into()).await.unwrap().size, 7);
        }
    }
}
