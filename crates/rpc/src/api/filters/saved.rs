//! Keeps a filter across a restart. Stock clients give up on a filter that is gone, or install
//! another at the head, and either way miss what happened while the node was down.
//!
//! Each has a file in memory, which holds what it matches. The name says where it has got to, so a
//! poll costs one rename, and waits for nothing. That is the only copy: a disk may come back older
//! than its node left it, and after a reboot nothing would show that. So a filter either goes on
//! from exactly where it was, or is gone and says so.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_primitives::{U128, keccak256};
use alloy_rpc_types_eth::Filter;
use kestrel_net::{boot_id, memory};
use kestrel_node::Node;

const FORMAT: u32 = 1;
/// A start deletes any node's folder that has not changed for this long. That only ends filters.
const LIFETIME: Duration = Duration::from_secs(60 * 60);

/// One node's folder, for one boot.
pub struct Folder(PathBuf);

/// Where a filter has got to.
pub struct Cursor {
    /// The first block that it has not been given.
    next: u64,
    /// Its file's path, up to that number.
    stem: Option<PathBuf>,
}

pub struct Saved {
    pub id: U128,
    /// A later recovery may have undone blocks before the cursor.
    pub recovery: u64,
    /// A filter of blocks has none.
    pub logs: Option<Filter>,
    pub cursor: Cursor,
}

impl Folder {
    pub fn open(node: &Node) -> io::Result<Self> {
        let (all, data_dir) =
            (memory::folder("filters", FORMAT), std::path::absolute(&node.data_dir)?);
        memory::make(&all)?;
        for folder in fs::read_dir(&all)?.flatten() {
            let changed_at = folder.metadata().and_then(|it| it.modified());
            if changed_at.is_ok_and(|at| at.elapsed().is_ok_and(|age| age > LIFETIME)) {
                fs::remove_dir_all(folder.path()).ok();
            }
        }
        let place = data_dir.as_os_str().as_encoded_bytes();
        let owner = [&node.genesis.hash[..], node.name.as_bytes(), boot_id().as_bytes(), place];
        Ok(Self(all.join(format!("{:x}", keccak256(owner.concat())))))
    }

    pub fn save(
        &self,
        id: U128,
        recovery: u64,
        logs: Option<&Filter>,
        next: u64,
    ) -> io::Result<Cursor> {
        self.0.parent().map_or(Ok(()), memory::make)?;
        fs::create_dir_all(&self.0)?;
        let stem = self.0.join(format!("{id:#x}-{recovery}"));
        let written = fs::write(file(&stem, next), serde_json::to_vec(&logs)?);
        written.inspect_err(|_| _ = fs::remove_file(file(&stem, next)))?;
        Ok(Cursor { next, stem: Some(stem) })
    }

    /// It deletes what it cannot read.
    pub fn load(&self) -> impl Iterator<Item = Saved> {
        let read = |path: &Path| {
            let (id, recovery) = path.file_stem()?.to_str()?.split_once('-')?;
            let next = path.extension()?.to_str()?.parse().ok()?;
            Some(Saved {
                id: id.parse().ok()?,
                recovery: recovery.parse().ok()?,
                logs: serde_json::from_slice(&fs::read(path).ok()?).ok()?,
                cursor: Cursor { next, stem: Some(path.with_extension("")) },
            })
        };
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(move |entry| {
            read(&entry.path()).or_else(|| fs::remove_file(entry.path()).ok().and(None))
        })
    }
}

fn file(stem: &Path, next: u64) -> PathBuf {
    stem.with_extension(next.to_string())
}

impl Cursor {
    /// One that ends with the process.
    pub fn unsaved(next: u64) -> Self {
        Self { next, stem: None }
    }

    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn move_to(&mut self, next: u64) {
        if let Some(stem) = self.stem.as_ref().filter(|_| next != self.next)
            && let Err(error) = fs::rename(file(stem, self.next), file(stem, next))
        {
            tracing::warn!(%error, "a filter will not outlast a restart");
            self.delete_file();
        }
        self.next = next;
    }

    pub fn delete_file(&mut self) {
        if let Some(stem) = self.stem.take() {
            fs::remove_file(file(&stem, self.next)).ok();
        }
    }
}
