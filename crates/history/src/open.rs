//! Opens the history's folder, in whatever state a crash or damage has left it.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kestrel_archive::Archive;
use kestrel_disk::sync_folder;
use kestrel_protocol::{BlockHash, result::Outcome};

use crate::{
    History, HistoryError, Key,
    block::Tail,
    catalog::{self, Catalog, Contents},
    error::Result,
    remote::Remote,
    storage::Storage,
    v1,
};

/// The keys that lead to an outcome, besides its hash.
pub type MoreKeys = dyn Fn(&Outcome) -> Vec<Key> + Send + Sync;

pub struct Setup {
    pub folder: PathBuf,
    /// The hash of block 0.
    pub chain: BlockHash,
    /// This node's name, and a secret that only it has and that outlasts its disk.
    pub node: String,
    pub secret: [u8; 32],
    /// With none, nothing is dropped.
    pub archive: Option<Archive>,
    /// False in a drill, which only reads the archive.
    pub may_upload: bool,
    pub window: Duration,
    /// The longest that an object should go unread.
    pub check_limit: Duration,
    /// This node's place among those that share the archive, and their number. They take turns to upload.
    pub turn: (u64, u64),
    pub more_keys: Box<MoreKeys>,
}

impl History {
    /// It does not touch the archive. What is damaged is left out, to be indexed or fetched again.
    pub fn open(setup: Setup) -> Result<Self> {
        let old_tables = v1::set_aside(&setup.folder)?;
        for folder in ["blocks", "index"].map(|name| setup.folder.join(name)) {
            fs::create_dir_all(&folder)?;
            sync_folder(&folder)?;
        }
        sync_folder(&setup.folder)?;
        sync_folder(&setup.folder.join(".."))?;

        let remote =
            setup.archive.clone().map(|it| Remote::new(it, setup.may_upload)).transpose()?;
        let storage = Storage::new(setup.folder.clone(), remote);
        let Catalog { mut parts, archived_below, scrubbed_to, is_one_chain, unarchived } =
            read_catalog(&setup.folder, setup.chain)?;
        // A catalog that was copied from another node may name a part that only that node had.
        let lost = parts.iter().find(|it| unarchived.contains(&it.id) && !it.is_local(&storage));
        let archived_below = lost.map_or(archived_below, |it| it.blocks.start.min(archived_below));
        parts.retain(|part| {
            let has_blocks = storage.block_path(part.blocks.end - 1).exists();
            part.blocks.end <= archived_below || (part.is_local(&storage) && has_blocks)
        });
        let archived = parts.iter().filter(|part| part.blocks.start < archived_below);
        let archived_below =
            archived.map(|part| part.blocks.end).max().unwrap_or(0).min(archived_below);
        // The archive is asked again about each part that is here.
        let local = parts.iter().filter(|part| part.is_local(&storage));
        let unarchived = local.map(|part| part.id).collect();
        let history = Self {
            contents: Arc::new(Contents {
                parts,
                archived_below,
                unarchived,
                is_one_chain,
                ..Contents::default()
            })
            .into(),
            changes: Default::default(),
            scrubbed_to: scrubbed_to.into(),
            filters: Default::default(),
            storage,
            setup,
        };
        history.remove_unlisted_parts()?;
        history.add_unindexed_blocks()?;
        old_tables.map_or(Ok(()), |tables| history.migrate(&tables))?;
        Ok(history)
    }

    /// Those of `numbers` that have a file on this disk, in order.
    pub fn blocks_on_disk(&self, numbers: std::ops::Range<u64>) -> Result<Vec<u64>> {
        Ok(self.storage.blocks_in(numbers)?.collect())
    }

    fn remove_unlisted_parts(&self) -> Result<()> {
        let (folder, contents) = (&self.storage.folder, self.contents());
        let listed: Vec<_> = contents.parts.iter().map(|part| folder.join(part.name())).collect();
        for entry in fs::read_dir(folder.join("index"))? {
            let path = entry?.path();
            if !listed.contains(&path) && path.is_dir() {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(())
    }

    fn add_unindexed_blocks(&self) -> Result<()> {
        let (contents, mut changes) = (self.contents(), self.changes()?);
        self.update(&mut changes, |_| Vec::new())?;
        let starts = [0].into_iter().chain(contents.parts.iter().map(|part| part.blocks.end));
        let ends = contents.parts.iter().map(|part| part.blocks.start).chain([u64::MAX]);
        for gap in starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()) {
            for number in self.storage.blocks_in(gap)? {
                let path = self.storage.block_path(number);
                match Tail::read(&self.storage, number).and_then(|tail| tail.keys(&self.storage)) {
                    Ok(keys) => {
                        // The last run may have died before the file's name was synced.
                        sync_folder(path.parent().unwrap_or(&path))?;
                        self.add_block(&mut changes, keys)?;
                    }
                    Err(error @ HistoryError::Damaged(_)) => {
                        tracing::warn!(%error, "a block will be fetched again");
                        fs::remove_file(path)?;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn read_catalog(folder: &Path, chain: BlockHash) -> Result<Catalog> {
    let path: &Path = &folder.join(catalog::FILE);
    let sealed = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Catalog::default()),
        sealed => sealed?,
    };
    Ok(Catalog::unseal(&sealed, &chain.0)?.unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "the catalog is damaged, and will be made again");
        Catalog::default()
    }))
}
