//! Uploads blocks and parts as soon as they are indexed, and drops them when they leave the window.
//!
//! Every rpc node makes the same objects, so they take turns to upload them, and one steps in only
//! if those before it have not. Each reads every object back for itself,
//! just before it drops its own copy, and mends it if need be. It also puts back what an archive
//! that has gone back in time lacks, before it writes a catalog that names any of that.

use std::{fs, iter::repeat, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};

use super::ROUND;
use crate::{
    History, Part, Reach,
    catalog::{Catalog, Contents},
    error::Result,
    part::FAN_OUT,
    remote::Remote,
    storage::{BLOCKS_PER_FOLDER, Hash, Object, Page, read_local},
};

/// The most blocks that one step uploads, and the most that it drops.
const BLOCKS_PER_STEP: u64 = 256;
const OBJECTS_AT_ONCE: usize = 4;
/// A node waits this long for each that is before it in an object's turn, and at most for this many.
const TURN_S: u64 = 4;
const MOST_TURNS: u64 = 15;

#[derive(Default)]
pub(super) struct Retention {
    /// The parts in this node's catalog in the archive, as this run last wrote it.
    published: Vec<Hash>,
    /// Where that catalog ends.
    published_below: Option<u64>,
}

struct Step<'a> {
    history: &'a History,
    remote: &'a Remote,
    contents: Arc<Contents>,
}

/// It waits for the second store, so it must not share a thread with the uploads.
pub(super) fn drop_old(history: &History) -> Result<Duration> {
    let step = Step::new(history);
    let has_more = step.drop_blocks()?;
    step.drop_parts()?;
    Ok(if has_more { Duration::ZERO } else { ROUND })
}

impl Retention {
    pub fn step(&mut self, history: &History) -> Result<Duration> {
        let has_more = Step::new(history).upload_blocks()?;
        let step = Step::new(history);
        if step.upload_parts()? {
            self.publish(&step)?;
        }
        Ok(if has_more { Duration::ZERO } else { ROUND })
    }

    /// Records in the archive what this node would need if it lost its disk.
    fn publish(&mut self, step: &Step) -> Result<()> {
        let (history, parts) = (step.history, Vec::from_iter(step.archived_parts().cloned()));
        let (ids, archived_below) =
            (parts.iter().map(|it| it.id).collect(), step.contents.archived_below);
        // While a merged part waits for its last blocks, the older catalog covers more.
        let is_whole = parts.last().is_some_and(|last| last.blocks.end == archived_below);
        if is_whole && self.published != ids && history.changes()?.has_recalled {
            // An archive that has gone back lacks the end of the last catalog, or something since.
            let last_end = match self.published_below {
                Some(end) => end,
                None => history.recall()?.parts.last().map_or(0, |last| last.blocks.end),
            };
            if !step.has_kept(last_end.min(archived_below).saturating_sub(2 * FAN_OUT))? {
                step.put_back()?;
            }
            let is_one_chain = step.contents.is_one_chain;
            let sealed = Catalog { parts, archived_below, is_one_chain, ..Catalog::default() }
                .seal(&history.setup.secret)?;
            Reach::Archive
                .wait(step.remote.store(&history.setup.archived_catalog_name(), sealed.into()))?;
            (self.published, self.published_below) = (ids, Some(archived_below));
        }
        Ok(())
    }
}

impl<'a> Step<'a> {
    fn new(history: &'a History) -> Self {
        let remote = history.storage.remote.as_ref().expect("it runs only with an archive");
        Self { history, remote, contents: history.contents() }
    }

    /// The parts whose blocks are all in the archive.
    fn archived_parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.contents.prefix().iter().filter(|part| part.blocks.end <= self.contents.archived_below)
    }

    fn is_old(&self, timestamp: u64) -> bool {
        self.contents.now().saturating_sub(timestamp) >= self.history.setup.window.as_secs()
    }

    /// Whether it falls to this node, by now, to upload an object of `part` that has this turn.
    fn is_due(&self, turn: u64, part: &Part) -> bool {
        let (own, nodes) = self.history.setup.turn;
        let before = (own + nodes - turn % nodes) % nodes;
        self.contents.now() >= part.last_timestamp + TURN_S * before.min(MOST_TURNS)
    }

    /// Returns whether more blocks can be uploaded at once.
    fn upload_blocks(&self) -> Result<bool> {
        let (history, first) = (self.history, self.contents.archived_below);
        let indexed_below = self.contents.prefix().last().map_or(0, |last| last.blocks.end);
        let waiting = (self.contents.last().map_or(0, |last| last + 1)).saturating_sub(first);
        metrics::gauge!("kestrel_rpc_history_unarchived_blocks").set(waiting as f64);
        let end = indexed_below.min(first + BLOCKS_PER_STEP);
        let objects = self.objects_of(first..end)?;
        let is_due =
            |number| self.contents.part_with(number).is_some_and(|it| self.is_due(number, it));
        let archived = self.upload(&objects, (first..end).map(is_due))? as u64 / FAN_OUT * FAN_OUT;
        if archived > 0 {
            history.update(&mut *history.changes()?, |contents| {
                contents.archived_below = contents.archived_below.max(first + archived);
                Vec::new()
            })?;
        }
        Ok(archived == BLOCKS_PER_STEP)
    }

    fn objects_of(&self, blocks: impl Iterator<Item = u64>) -> Result<Vec<(Object, Page)>> {
        let object = |number| {
            let record = self.history.block(number, Reach::Archive)?.record;
            Ok((record.object(&self.history.storage), record.whole))
        };
        blocks.map(object).collect()
    }

    fn local_parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.archived_parts().filter(|part| part.is_local(&self.history.storage))
    }

    /// Whether the archive still has this disk's blocks from `since` on, and each part's last object.
    fn has_kept(&self, since: u64) -> Result<bool> {
        let storage = &self.history.storage;
        let mut objects =
            self.objects_of(storage.blocks_in(since..self.contents.archived_below)?)?;
        objects
            .extend(self.local_parts().map(|it| (it.object(storage, it.outline.pack), it.outline)));
        Ok(self.upload(&objects, repeat(false))? == objects.len())
    }

    /// Uploads whatever this disk has and the archive has lost. The newest blocks go last, so that
    /// an attempt that fails is repeated.
    fn put_back(&self) -> Result<()> {
        tracing::warn!("the archive has lost some of the history, which this node now puts back");
        let storage = &self.history.storage;
        for part in self.local_parts() {
            self.upload(&part.objects(storage)?, repeat(true))?;
        }
        let blocks = Vec::from_iter(storage.blocks_in(0..self.contents.archived_below)?);
        for blocks in blocks.chunks(BLOCKS_PER_STEP as usize) {
            self.upload(&self.objects_of(blocks.iter().copied())?, repeat(true))?;
        }
        Ok(())
    }

    /// Returns whether the archive has them all.
    fn upload_parts(&self) -> Result<bool> {
        for part in self.archived_parts().filter(|it| self.contents.unarchived.contains(&it.id)) {
            let objects = part.objects(&self.history.storage)?;
            let turns = (part.blocks.end / FAN_OUT..).map(|turn| self.is_due(turn, part));
            if self.upload(&objects, turns)? < objects.len() {
                return Ok(false);
            }
            self.note_archived(part)?;
        }
        Ok(true)
    }

    fn note_archived(&self, part: &Part) -> Result<()> {
        self.history.update(&mut *self.history.changes()?, |contents| {
            contents.unarchived.retain(|id| *id != part.id);
            Vec::new()
        })
    }

    /// Returns whether more blocks may be due.
    fn drop_blocks(&self) -> Result<bool> {
        let (storage, archived_below) = (&self.history.storage, self.contents.archived_below);
        let mut due = Vec::new();
        for number in storage.blocks_in(0..archived_below)?.take(BLOCKS_PER_STEP as usize) {
            let block = self.history.block(number, Reach::Archive)?;
            if !self.is_old(block.summary.header.timestamp) {
                break;
            }
            due.push(block.record);
        }
        self.confirm(due.iter().map(|it| (it.object(storage), it.whole)).collect())?;
        for number in due.iter().map(|record| record.number) {
            let (path, _changes) = (storage.block_path(number), self.history.changes()?);
            // The scrub may have removed it, and the folder is not empty if its sync was lost.
            fs::remove_file(&path)
                .or_else(|error| if path.exists() { Err(error) } else { Ok(()) })?;
            if (number + 1).is_multiple_of(BLOCKS_PER_FOLDER) {
                path.parent().map(fs::remove_dir);
            }
            metrics::gauge!("kestrel_rpc_history_dropped_blocks").set((number + 1) as f64);
        }
        Ok(due.len() as u64 == BLOCKS_PER_STEP)
    }

    fn drop_parts(&self) -> Result<()> {
        let storage = &self.history.storage;
        for part in self.archived_parts() {
            if self.is_old(part.last_timestamp) && part.is_local(storage) {
                self.confirm(part.objects(storage)?)?;
                self.note_archived(part)?;
                self.history.remove_local(part)?;
            }
        }
        Ok(())
    }

    /// Stores those of the objects that the archive lacks and that are due. Returns how many it now
    /// has, from the first on.
    fn upload(&self, objects: &[(Object, Page)], due: impl Iterator<Item = bool>) -> Result<usize> {
        let upload = async |((object, whole), is_due): (&(Object, Page), bool)| {
            let has = self.remote.has(&object.name, *whole).await?;
            if !has && is_due {
                self.remote.store(&object.name, local(object, *whole)?).await?;
            }
            Ok(has || is_due)
        };
        let has = for_each(objects.iter().zip(due).map(upload))?;
        Ok(has.into_iter().take_while(|has| *has).count())
    }

    fn confirm(&self, objects: Vec<(Object, Page)>) -> Result<()> {
        let confirms = objects.iter().map(|(object, whole)| {
            self.remote.confirm(&object.name, *whole, move || local(object, *whole))
        });
        for_each(confirms).map(drop)
    }
}

/// It is checked first, so that a bad disk never replaces a good copy.
fn local(object: &Object, whole: Page) -> Result<bytes::Bytes> {
    Ok(read_local(object, &[whole])?.remove(0))
}

fn for_each<T>(works: impl Iterator<Item: Future<Output = Result<T>>>) -> Result<Vec<T>> {
    Reach::Archive.wait(stream::iter(works).buffered(OBJECTS_AT_ONCE).try_collect())
}
