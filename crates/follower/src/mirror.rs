//! Keeping a copy of another verifier's checkpoints, to start from if that one fails.
//!
//! Files are copied as they are, and known by their name, size and time. Nothing is decoded until a
//! start, which checks them like any others.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use kestrel_net::{CallError, Caller, Peer, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};
use tokio::io::AsyncWriteExt;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_util::io::ReaderStream;

use super::store::{self, PROVISIONAL, SYNC_BYTES};

const PART_BYTES: usize = 256 << 10;
const STALL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Listed {
    name: String,
    bytes: u64,
    modified: SystemTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListCheckpoints;
call!(ListCheckpoints => Vec<Listed>, "/verifier/ListCheckpoints", &[Role::Verifier]);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetCheckpoint(String);
call!(GetCheckpoint => Bytes, "/verifier/GetCheckpoint", &[Role::Verifier]);

/// Serves this node's files to each caller that `admit` lets through.
pub fn share_checkpoints(
    node: &Node,
    admit: impl Fn(&Caller) -> Result<(), CallError> + Clone + Send + Sync + 'static,
) {
    let unavailable = |error: io::Error| CallError::Unavailable(error.to_string());
    let (folder, may_list) = (store::folder(node), admit.clone());
    node.net.handle(move |caller, ListCheckpoints| {
        let (folder, admitted) = (folder.clone(), may_list(&caller));
        async move {
            admitted?;
            blocking(move || list(&folder)).await.map_err(unavailable)
        }
    });
    let folder = store::folder(node);
    node.net.handle_stream(move |caller, GetCheckpoint(name)| {
        let (path, admitted) = (path_of(&folder, &name), admit(&caller));
        async move {
            admitted?;
            // It may have lost its suffix since it was listed.
            let path = path.map_err(unavailable)?;
            let open = move || File::open(&path).or_else(|_| File::open(path.with_extension("")));
            let file = blocking(open).await.map(tokio::fs::File::from_std);
            let parts = ReaderStream::with_capacity(file.map_err(unavailable)?, PART_BYTES);
            Ok(parts.map_err(unavailable))
        }
    });
}

pub struct Mirror {
    folder: PathBuf,
    /// Held while the folder changes from one set of files to the next.
    switching: Arc<Mutex<()>>,
}

impl Mirror {
    pub fn new(node: &Node) -> Self {
        Self { folder: store::folder(node), switching: Arc::default() }
    }

    /// Makes the folder equal to `source`'s. It changes only once every new file is on disk, so an
    /// error or a dropped future leaves the old set whole.
    pub async fn copy(&self, source: &Peer) -> io::Result<()> {
        let wanted = source.call(&ListCheckpoints, STALL).await.map_err(io::Error::other)?;
        let folder = self.folder.clone();
        let had =
            blocking(move || fs::create_dir_all(&folder).and_then(|()| list(&folder))).await?;
        let (mut arrived, mut renamed) = (Vec::new(), Vec::new());
        for file in wanted.iter().filter(|file| !had.contains(file)) {
            let path = path_of(&self.folder, &file.name)?;
            let provisional = Listed { name: file.name.clone() + PROVISIONAL, ..*file };
            match had.contains(&provisional) {
                true => renamed.push((self.folder.join(provisional.name), path)),
                false => arrived.push((path, self.fetch(source, file).await?)),
            }
        }
        let (folder, switching) = (self.folder.clone(), self.switching.clone().lock_owned().await);
        blocking(move || {
            let _switching = switching;
            renamed.into_iter().try_for_each(|(from, to)| fs::rename(from, to))?;
            arrived.into_iter().try_for_each(|(path, temporary)| temporary.persist(path))?;
            File::open(&folder)?.sync_all()?;
            let mut paths = store::list(&folder)?;
            paths.retain(|path| !wanted.iter().any(|file| path.ends_with(&file.name)));
            paths.into_iter().try_for_each(fs::remove_file)
        })
        .await
    }

    /// Returns once no copy that was dropped can still change the folder.
    pub async fn stop(self) {
        drop(self.switching.lock().await);
    }

    async fn fetch(&self, source: &Peer, listed: &Listed) -> io::Result<TempPath> {
        let parts = source.stream(&GetCheckpoint(listed.name.clone()), STALL).await;
        let (mut parts, folder) = (parts.map_err(io::Error::other)?, self.folder.clone());
        let (file, path) = blocking(|| NamedTempFile::new_in(folder)).await?.into_parts();
        let (mut file, mut bytes) = (tokio::fs::File::from_std(file), 0);
        while bytes <= listed.bytes
            && let Some(part) = timeout(STALL, parts.next()).await?
        {
            let (part, before) = (part.map_err(io::Error::other)?, bytes);
            file.write_all(&part).await?;
            bytes += part.len() as u64;
            if bytes / SYNC_BYTES > before / SYNC_BYTES {
                file.sync_data().await?;
            }
        }
        if bytes != listed.bytes {
            return Err(io::Error::other(format!("{} changed while it was copied", listed.name)));
        }
        file.flush().await?;
        let (file, modified) = (file.into_std().await, listed.modified);
        blocking(move || file.set_modified(modified).and_then(|()| file.sync_all())).await?;
        Ok(path)
    }
}

fn list(folder: &Path) -> io::Result<Vec<Listed>> {
    let listed = |path: PathBuf| {
        let name = path.file_name()?.to_str().filter(|name| store::is_checkpoint(name))?.to_owned();
        let metadata = path.metadata().ok()?;
        Some(Listed { name, bytes: metadata.len(), modified: metadata.modified().ok()? })
    };
    Ok(store::list(folder)?.into_iter().filter_map(listed).collect())
}

/// The name comes from another node, so it may be a path.
fn path_of(folder: &Path, name: &str) -> io::Result<PathBuf> {
    let refused = || io::Error::other(format!("{name:?} is no checkpoint's name"));
    store::is_checkpoint(name).then(|| folder.join(name)).ok_or_else(refused)
}
