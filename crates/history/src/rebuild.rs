//! Makes a part of the index again when the archive has lost it, and this disk does not have it.
//!
//! Blocks determine every byte of their part. So the catalog stays as it is, and no reader sees any
//! change, except that the objects which it names are back.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    Encoded, History, HistoryError, Part, Reach,
    block::BlockKeys,
    error::Result,
    part::FAN_OUT,
    storage::{Object, Page},
};

/// Takes a part's blocks in order, and archives them and all that is made of them. It keeps under 8
/// blocks' keys in memory, and waits for the archive.
#[derive(Default)]
pub struct Rebuild {
    blocks: Vec<Arc<BlockKeys>>,
    /// The largest first, and under 8 of each size.
    parts: Vec<Arc<Part>>,
}

impl Rebuild {
    pub fn push(&mut self, history: &History, Encoded { mut file, keys }: Encoded) -> Result<()> {
        let (storage, record) = (&history.storage, keys.tail.record);
        let store = |object, whole, bytes| history.archive(object, whole, bytes);
        file.truncate(record.whole.len as usize);
        store(record.object(storage), record.whole, file.into())?;
        self.blocks.push(keys.into());
        if self.blocks.len() as u64 == FAN_OUT {
            let blocks = std::mem::take(&mut self.blocks);
            self.parts.push(Part::of_blocks(storage, &blocks, &store)?.into());
        }
        while let Some(first) = self.parts.len().checked_sub(FAN_OUT as usize)
            && self.parts[first].len() == self.parts[self.parts.len() - 1].len()
        {
            let run = self.parts.split_off(first);
            self.parts.push(Part::merged(storage, &run, Reach::Archive, &store)?.into());
        }
        Ok(())
    }
}

impl History {
    /// Merges a lost part again from those that it was merged from, which takes no blocks. Returns
    /// false if there are none, if they are lost too, or if this disk has the part, and so lacks a block.
    pub fn merge_again(&self, part: &Part) -> Result<bool> {
        let children = Vec::from_iter(self.children(part)?.into_iter().map(Arc::new));
        if children.len() as u64 != FAN_OUT || part.is_local(&self.storage) {
            return Ok(false);
        }
        let store = |object, whole, bytes| self.archive(object, whole, bytes);
        match Part::merged(&self.storage, &children, Reach::Archive, &store) {
            Err(error) if error.is_damage() => Ok(false),
            merged => merged.map(|_| true),
        }
    }

    /// Sees to it that the archive has an object that is not on this disk.
    pub(crate) fn archive(&self, object: Object, whole: Page, bytes: Bytes) -> Result<()> {
        drop(self.changes()?);
        let Some(remote) = &self.storage.remote else {
            return Err(HistoryError::Absent(object.name));
        };
        Reach::Archive.wait(remote.confirm(&object.name, whole, || Ok(bytes)))
    }
}
