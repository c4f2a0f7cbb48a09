//! Reads a history's blocks without opening it, so whoever has it open is undisturbed.

use std::{ops::Range, path::PathBuf};

use kestrel_protocol::result::Outcome;

use crate::{
    Reach, StoredBlock,
    block::{CHUNK, Tail},
    error::Result,
    storage::Storage,
};

pub struct BlockFiles(Storage);

impl BlockFiles {
    pub fn new(folder: PathBuf) -> Self {
        Self(Storage::new(folder, None))
    }

    /// Those of `numbers` that are in the folder, the newest first. It leaves out any that cannot be read.
    pub fn backwards(&self, numbers: Range<u64>) -> impl Iterator<Item = StoredBlock> {
        let numbers = Vec::from_iter(self.0.blocks_in(numbers).into_iter().flatten());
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
            Reach::Disk.wait(block.outcomes(&self.0, some, usize::MAX, Reach::Disk))
        })
    }
}
