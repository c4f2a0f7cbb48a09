//! Reads a history's blocks without opening it, so whoever has it open is undisturbed.

use std::{ops::Range, path::PathBuf};

use kestrel_protocol::{BlockHash, result::Outcome};

use crate::{
    Part, Reach, Recalled, Setup, StoredBlock, Times,
    block::{CHUNK, Tail},
    error::Result,
    remote::Remote,
    storage::Storage,
};

pub struct BlockFiles(Storage);

/// The blocks of the catalog that a node has left in the archive.
pub struct ArchivedBlocks {
    pub files: BlockFiles,
    parts: Vec<Part>,
}

impl ArchivedBlocks {
    pub fn recall(setup: &Setup) -> Result<Self> {
        let remote = setup.archive.clone().map(|it| Remote::new(it, false)).transpose()?;
        let storage = Storage::new(setup.folder.clone(), remote);
        Ok(Self { parts: Recalled::read(&storage, setup)?.parts, files: BlockFiles(storage) })
    }

    pub fn newest(&self) -> Option<(u64, BlockHash)> {
        self.parts.last().map(|part| (part.blocks.end - 1, part.last_hash))
    }

    /// From block `newest` back to the first.
    pub fn backwards(&self, newest: u64) -> impl Iterator<Item = Result<StoredBlock>> {
        let (storage, reach) = (&self.files.0, Reach::Archive);
        self.parts.iter().rev().flat_map(move |part| {
            (part.blocks.start..part.blocks.end.min(newest + 1)).rev().map(move |number| {
                let record = reach.wait(part.record(storage, number, reach))?;
                reach.wait(StoredBlock::read(storage, record, Times::default(), reach))
            })
        })
    }
}

impl BlockFiles {
    pub fn new(folder: PathBuf) -> Self {
        Self(Storage::new(folder, None))
    }

    /// Those in the folder, the newest first. It leaves out any that cannot be read.
    pub fn backwards(&self) -> impl Iterator<Item = StoredBlock> {
        let numbers = Vec::from_iter(self.0.blocks_in(0..u64::MAX).into_iter().flatten());
        numbers.into_iter().rev().filter_map(|number| {
            let Tail { record, times, .. } = Tail::read(&self.0, number).ok()?;
            Reach::Disk.wait(StoredBlock::read(&self.0, record, times, Reach::Disk)).ok()
        })
    }

    /// It holds one chunk at a time.
    pub fn outcomes(
        &self,
        block: &StoredBlock,
        indices: Range<u32>,
    ) -> impl Iterator<Item = Result<Vec<Outcome>>> {
        indices.clone().step_by(CHUNK as usize).map(move |first| {
            let some = first..indices.end.min(first + CHUNK);
            Reach::Archive.wait(block.outcomes(&self.0, some, usize::MAX, Reach::Archive))
        })
    }
}
