//! Slowly reads the whole history, on this disk and in the archive, to find damage that no client has met.

use std::{
    collections::VecDeque,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use kestrel_archive::Error;

use super::ROUND;
use crate::{
    History, HistoryError, Reach,
    error::Result,
    storage::{Hash, Object, Page, read_local},
};

/// A year at 1,500 transactions a second then takes about a month.
const BYTES_PER_S: f64 = 4e6;
const LEAST_PAUSE: Duration = Duration::from_millis(if cfg!(test) { 0 } else { 20 });
/// The damaged objects that are remembered. Each is read again in turn, until it is mended.
const MOST_DAMAGED: usize = 1_024;

#[derive(Clone, Copy, PartialEq)]
enum Target {
    Block(u64),
    /// A part's ID, and one of its objects.
    Pack(Hash, u32),
}

#[derive(Default)]
pub(super) struct Scrub {
    /// What is left of the block that it has got to, and of a part that ends there.
    next: VecDeque<Target>,
    damaged: VecDeque<(Target, String)>,
    /// Where this pass ends.
    end: u64,
    /// Passes start at least a window apart.
    next_pass_at: Option<Instant>,
    next_recheck_at: Option<Instant>,
}

impl Scrub {
    pub fn step(&mut self, history: &History) -> Result<Duration> {
        let now = Instant::now();
        match self.damaged.front().filter(|_| self.next_recheck_at <= Some(now)) {
            Some((target, _)) => {
                self.next_recheck_at = Some(now + 2 * ROUND);
                self.check(history, *target)
            }
            None => self.advance(history, now),
        }
    }

    pub fn damage(&self, node: &str) -> Option<String> {
        let ((_, cause), count) = (self.damaged.front()?, self.damaged.len());
        Some(format!("{node} has found {count} of its history's objects lost or damaged ({cause})"))
    }

    fn advance(&mut self, history: &History, now: Instant) -> Result<Duration> {
        let (contents, number) = (history.contents(), history.scrubbed_to.load(Relaxed));
        if number >= self.end {
            if self.next_pass_at > Some(now) {
                return Ok(ROUND);
            }
            // A start goes on from where the last run had got to.
            if self.next_pass_at.replace(now + history.setup.window).is_some() {
                history.scrubbed_to.store(0, Relaxed);
            }
            self.end = contents.prefix().last().map_or(0, |last| last.blocks.end);
            return Ok(Duration::ZERO);
        }
        if self.next.is_empty() {
            self.next.push_back(Target::Block(number));
            // A part that has been merged since the pass began may end beyond it.
            let part =
                contents.part_with(number).filter(|it| it.blocks.end.min(self.end) == number + 1);
            let packs = |part: &crate::Part| (part.id, 0..=part.outline.pack);
            if let Some((id, packs)) = part.map(|part| packs(part)) {
                self.next.extend(packs.map(|pack| Target::Pack(id, pack)));
            }
        }
        let pause = self.check(history, self.next[0])?;
        self.next.pop_front();
        history.scrubbed_to.store(number + u64::from(self.next.is_empty()), Relaxed);
        metrics::gauge!("kestrel_rpc_history_scrubbed_blocks").set(number as f64);
        Ok(pause)
    }

    /// It fails only if it cannot tell.
    fn check(&mut self, history: &History, target: Target) -> Result<Duration> {
        let checked = match history.check(target) {
            Err(error @ (HistoryError::Archive(Error::Unavailable(_)) | HistoryError::Closed)) => {
                return Err(error);
            }
            checked => checked,
        };
        let known = self.damaged.iter().position(|(other, _)| *other == target);
        let known = known.and_then(|at| self.damaged.remove(at));
        let bytes = checked.unwrap_or_else(|error| {
            if known.is_none() {
                tracing::error!(%error, "the scrub has found damage");
            }
            if self.damaged.len() < MOST_DAMAGED {
                self.damaged.push_back((target, error.to_string()));
            }
            0
        });
        Ok(Duration::from_secs_f64(f64::from(bytes) / BYTES_PER_S).max(LEAST_PAUSE))
    }
}

impl History {
    /// Returns the size of the object, which is 0 for a part that is no longer in use.
    fn check(&self, target: Target) -> Result<u32> {
        let contents = self.contents();
        let (object, whole) = match target {
            Target::Block(number) => {
                let record = self.block(number, Reach::Archive)?.record;
                (record.object(&self.storage), record.whole)
            }
            Target::Pack(id, pack) => match contents.parts.iter().find(|part| part.id == id) {
                Some(part) => part.objects(&self.storage)?.swap_remove(pack as usize),
                None => return Ok(0),
            },
        };
        self.check_object(&object, whole).map(|()| whole.len)
    }

    /// A good copy on this disk is enough, since the archive's is read before it is dropped.
    fn check_object(&self, object: &Object, whole: Page) -> Result<()> {
        let Err(error) = read_local(object, &[whole]) else { return Ok(()) };
        let Some(remote) = &self.storage.remote else { return Err(error) };
        Reach::Archive.wait(remote.check(&object.name, whole))?;
        if object.path.exists() {
            tracing::warn!(%error, "the archive's copy will serve instead");
            let _changes = self.changes()?;
            std::fs::remove_file(&object.path)?;
        }
        Ok(())
    }
}
