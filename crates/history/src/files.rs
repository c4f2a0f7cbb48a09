//! Reads a history's blocks without opening it, so whoever has it open is undisturbed.

use std::{ops::Range, path::PathBuf, sync::Arc};

use kestrel_archive::Archive;
use kestrel_protocol::{BlockHash, result::Outcome};

use crate::{
    Part, Reach, StoredBlock, Times,
    block::{CHUNK, Tail},
    error::Result,
    open::read_catalog,
    remote::Remote,
    storage::Storage,
};

pub struct BlockFiles {
    storage: Storage,
    /// They lead to the blocks that only the archive has.
    parts: Vec<Arc<Part>>,
}

impl BlockFiles {
    pub fn new(folder: PathBuf) -> Self {
        Self { storage: Storage::new(folder, None), parts: Vec::new() }
    }

    /// `chain` is the hash of block 0.
    pub fn with_archive(folder: PathBuf, chain: BlockHash, archive: Archive) -> Result<Self> {
        let parts = read_catalog(&folder, chain)?.parts;
        Ok(Self { storage: Storage::new(folder, Some(Remote::new(archive, false)?)), parts })
    }

    /// Those of `numbers` that are in the folder, the newest first. It leaves out any that cannot be read.
    pub fn backwards(&self, numbers: Range<u64>) -> impl Iterator<Item = StoredBlock> {
        let numbers = Vec::from_iter(self.storage.blocks_in(numbers).into_iter().flatten());
        numbers.into_iter().rev().filter_map(|number| {
            let Tail { record, times, .. } = Tail::read(&self.storage, number).ok()?;
            Reach::Disk.wait(StoredBlock::read(&self.storage, record, times, Reach::Disk)).ok()
        })
    }

    /// The same for those that have left the folder. It ends at the first that cannot be read.
    pub fn archived_backwards(&self, numbers: Range<u64>) -> impl Iterator<Item = StoredBlock> {
        let covered = self.parts.iter().rev().flat_map(move |part| {
            let own = part.blocks.start.max(numbers.start)..part.blocks.end.min(numbers.end);
            own.rev().map(move |number| (part, number))
        });
        let dropped = covered.filter(|(_, number)| !self.storage.block_path(*number).exists());
        dropped.map_while(|(part, number)| {
            let read = Reach::Archive.wait(async {
                let record = part.record(&self.storage, number, Reach::Archive).await?;
                StoredBlock::read(&self.storage, record, Times::default(), Reach::Archive).await
            });
            read.inspect_err(|error| tracing::warn!(number, %error, "cannot read an old block"))
                .ok()
        })
    }

    /// It holds one chunk at a time.
    pub fn outcomes(
        &self,
        block: &StoredBlock,
        indices: Range<u32>,
    ) -> impl Iterator<Item = Result<Vec<Outcome>>> {
        let reach = if self.parts.is_empty() { Reach::Disk } else { Reach::Archive };
        indices.clone().step_by(CHUNK as usize).map(move |first| {
            let some = first..indices.end.min(first + CHUNK);
            reach.wait(block.outcomes(&self.storage, some, usize::MAX, reach))
        })
    }
}
