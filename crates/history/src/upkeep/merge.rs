//! Merges each aligned run of 8 parts into one, so that a search reads at most 7 of each size.
//!
//! A part is written where its inputs are: on this disk while they all are, and straight to the
//! archive once none is, since a year's index is larger than the window. In between they wait, or the
//! keys of recent blocks would leave the disk.

use std::{fs, io::ErrorKind, sync::Arc, time::Duration};

use bytes::Bytes;

use super::ROUND;
use crate::{
    History, Part, Reach,
    catalog::Contents,
    error::Result,
    part::FAN_OUT,
    storage::{Object, Page},
};

impl History {
    /// Makes the smallest merge whose inputs are all at exactly this reach, if there is one.
    pub(crate) fn merge(&self, reach: Reach) -> Result<Duration> {
        self.remove_retired()?;
        let Some(run) = self.next_merge(&self.contents(), reach) else { return Ok(ROUND) };
        let store = |object: Object, whole: Page, bytes: Bytes| {
            if reach == Reach::Archive {
                return self.archive(object, whole, bytes);
            }
            drop(self.changes()?);
            Ok(self.storage.write(&object.path, &bytes)?)
        };
        // The archive's copy serves for an input that is damaged, or has just left this disk.
        let part = Arc::new(Part::merged(&self.storage, &run, Reach::Archive, &store)?);
        self.update(&mut *self.changes()?, |contents| match reach {
            Reach::Archive => contents.insert(part),
            _ => contents.insert_local(part),
        })?;
        Ok(Duration::ZERO)
    }

    fn next_merge(&self, contents: &Contents, reach: Reach) -> Option<Vec<Arc<Part>>> {
        let is_due = |run: &&[Arc<Part>]| {
            let (start, len) = (run[0].blocks.start, run[0].len());
            let end = start + FAN_OUT * len;
            let is_run = start.is_multiple_of(FAN_OUT * len)
                && run.iter().all(|part| part.len() == len && part.blocks.end <= end);
            let is_local = reach < Reach::Archive;
            is_run && run.iter().all(|part| part.is_local(&self.storage) == is_local)
        };
        let runs = contents.parts.windows(FAN_OUT as usize).filter(is_due);
        runs.min_by_key(|run| run[0].len()).map(<[_]>::to_vec)
    }

    fn remove_retired(&self) -> Result<()> {
        let mut changes = self.changes()?;
        let unread = changes.retired.extract_if(.., |part| Arc::strong_count(part) == 1);
        let (unread, contents) = (Vec::from_iter(unread), self.contents());
        drop(changes);
        // A part can be made twice, and the copy that lost shares the other's folder.
        let is_unlisted = |part: &&Arc<Part>| contents.parts.iter().all(|it| it.id != part.id);
        unread.iter().filter(is_unlisted).try_for_each(|part| self.remove_local(part))
    }

    pub(super) fn remove_local(&self, part: &Part) -> Result<()> {
        let _changes = self.changes()?;
        match fs::remove_dir_all(self.storage.folder.join(part.name())) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => Ok(removed?),
        }
    }
}
