//! Slowly reads the whole history, on this disk and in the archive, to find damage that no client has met.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use kestrel_archive::Error;
use serde::{Deserialize, Serialize};

use super::ROUND;
use crate::{
    History, HistoryError, Part, Reach,
    error::Result,
    remote::Remote,
    storage::{Hash, Object, Page, read_local},
};

/// It reads faster only if its limit needs that.
const BYTES_PER_S: f64 = 4e6;
const LEAST_PAUSE: Duration = Duration::from_millis(if cfg!(test) { 0 } else { 20 });
/// The damaged objects that are remembered. Each is read again in turn, until it is mended.
const MOST_DAMAGED: usize = 1_024;
const FILE: &str = "scrub";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Target {
    Block(u64),
    /// A part's ID, and one of its objects.
    Pack(Hash, u32),
}

#[derive(Default)]
pub(super) struct Scrub {
    /// What is left of the block that it has got to, and of a part that ends there.
    next: VecDeque<Target>,
    kept: Kept,
    is_saved: bool,
    /// Where this pass ends.
    end: u64,
    next_recheck_at: Option<Instant>,
    next_roll_call_at: Option<Instant>,
}

/// What outlasts a restart. The catalog says how far the pass has got.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    damaged: VecDeque<(Target, String)>,
    /// Passes start at least a window apart.
    pass_began_at: Option<SystemTime>,
}

impl Scrub {
    /// Goes on from where the last run had got to. With no record of that, a new pass is due.
    pub fn resume(history: &History) -> Self {
        let bytes = std::fs::read(history.storage.folder.join(FILE)).unwrap_or_default();
        let kept = postcard::from_bytes(&bytes).unwrap_or_default();
        Self { kept, is_saved: true, end: history.indexed_below(), ..Self::default() }
    }

    pub fn step(&mut self, history: &History) -> Result<Duration> {
        let now = Instant::now();
        let pause = match self.kept.damaged.front().filter(|_| self.next_recheck_at <= Some(now)) {
            Some(&(target, _)) => {
                self.next_recheck_at = Some(now + 2 * ROUND);
                let (count, pause) = (self.kept.damaged.len(), self.check(history, target)?);
                // Objects tend to come back together.
                self.next_recheck_at.take_if(|_| self.kept.damaged.len() < count);
                pause
            }
            None if self.next_roll_call_at <= Some(now) => self.call_roll(history)?,
            None => self.advance(history)?,
        };
        if !self.is_saved {
            let (storage, _changes) = (&history.storage, history.changes()?);
            storage.write(&storage.folder.join(FILE), &postcard::to_stdvec(&self.kept)?)?;
            self.is_saved = true;
        }
        Ok(pause)
    }

    pub fn damage(&self, node: &str) -> Option<String> {
        let ((_, cause), count) = (self.kept.damaged.front()?, self.kept.damaged.len());
        Some(format!("{node} has found {count} of its history's objects lost or damaged ({cause})"))
    }

    /// A part whose blocks are not all archived yet is still this disk's business.
    pub fn lost_parts(&self, history: &History) -> Vec<Arc<Part>> {
        let contents = history.contents();
        let archived = contents.parts.iter().filter(|it| it.blocks.end <= contents.archived_below);
        // The archive's loss of a part that this disk has shows only in those blocks that have left it.
        let is_lost = |part: &&Arc<Part>| {
            self.has_lost(part) || self.has_lost_block_of(part) && part.is_local(&history.storage)
        };
        archived.filter(is_lost).cloned().collect()
    }

    fn has_lost_block_of(&self, part: &Part) -> bool {
        let mut targets = self.kept.damaged.iter().map(|(target, _)| target);
        targets.any(|it| matches!(it, Target::Block(number) if part.blocks.contains(number)))
    }

    fn has_lost(&self, part: &Part) -> bool {
        self.kept.damaged.iter().any(|(it, _)| matches!(it, Target::Pack(id, _) if *id == part.id))
    }

    /// Looks for the last object of each part that only the archive has, at about one a second. Every
    /// search needs those parts, so their loss cannot wait for the next pass.
    fn call_roll(&mut self, history: &History) -> Result<Duration> {
        let (storage, contents) = (&history.storage, history.contents());
        let parts = Vec::from_iter(contents.parts.iter().filter(|it| !it.is_local(storage)));
        let pause = 2 * ROUND * (1 + parts.len() as u32);
        self.next_roll_call_at = Some(Instant::now() + pause);
        let Some(remote) = &storage.remote else { return Ok(Duration::ZERO) };
        for part in parts {
            let name = part.object(storage, part.outline.pack).name;
            match Reach::Archive.wait(remote.has(&name, part.outline)) {
                Ok(false) if !self.has_lost(part) => {
                    self.check(history, Target::Pack(part.id, part.outline.pack))?;
                }
                Ok(_) => {}
                // The uploads report an archive that is away.
                Err(_) => break,
            }
        }
        self.next_roll_call_at = Some(Instant::now() + pause);
        Ok(Duration::ZERO)
    }

    fn advance(&mut self, history: &History) -> Result<Duration> {
        let (contents, number) = (history.contents(), history.scrubbed_to.load(Relaxed));
        if number >= self.end {
            // After the clock has gone back, a pass is due.
            let age = self.kept.pass_began_at.and_then(|at| at.elapsed().ok());
            // A pass over nothing would put off the first look at a catalog that is taken back.
            if age.is_some_and(|age| age < history.setup.window) || history.indexed_below() == 0 {
                return Ok(ROUND);
            }
            (self.kept.pass_began_at, self.is_saved) = (Some(SystemTime::now()), false);
            history.scrubbed_to.store(0, Relaxed);
            self.end = history.indexed_below();
            return Ok(Duration::ZERO);
        }
        if self.next.is_empty() {
            self.next.push_back(Target::Block(number));
            // A part that has been merged since the pass began may end beyond it.
            let part =
                contents.part_with(number).filter(|it| it.blocks.end.min(self.end) == number + 1);
            let packs = |part: &Part| (part.id, 0..=part.outline.pack);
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
            // If it fails again between two answers of the archive, the fault is this object's.
            Err(HistoryError::Archive(Error::Unavailable(_))) if history.archive_answers() => {
                match history.check(target) {
                    Err(HistoryError::Archive(error @ Error::Unavailable(_)))
                        if Remote::was_untried(&error) || !history.archive_answers() =>
                    {
                        return Err(error.into());
                    }
                    checked => checked,
                }
            }
            Err(error @ (HistoryError::Archive(Error::Unavailable(_)) | HistoryError::Closed)) => {
                return Err(error);
            }
            Err(error) if error.is_passing() => return Err(error),
            checked => checked,
        };
        let damaged = &mut self.kept.damaged;
        let known = damaged.iter().position(|(other, _)| *other == target);
        let known = known.and_then(|at| damaged.remove(at));
        self.is_saved &= known.is_some() == checked.is_err();
        let bytes = checked.unwrap_or_else(|error| {
            if known.is_none() {
                tracing::error!(%error, "the scrub has found damage");
            }
            if damaged.len() < MOST_DAMAGED {
                damaged.push_back((target, error.to_string()));
            }
            0
        });
        Ok(pause_after(bytes, self.end, history.setup.check_limit))
    }
}

/// A pass over so many `blocks` has fewer than two objects for each, and its pauses take at most a third
/// of the `limit`. That leaves the rest for reading.
fn pause_after(bytes: u32, blocks: u64, limit: Duration) -> Duration {
    let usual = Duration::from_secs_f64(f64::from(bytes) / BYTES_PER_S).max(LEAST_PAUSE);
    usual.min(limit / u32::try_from(6 * blocks.max(1)).unwrap_or(u32::MAX))
}

impl History {
    fn indexed_below(&self) -> u64 {
        self.contents().prefix().last().map_or(0, |last| last.blocks.end)
    }

    fn archive_answers(&self) -> bool {
        self.storage.remote.as_ref().is_some_and(|remote| Reach::Archive.wait(remote.answers()))
    }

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
        let remote = self.storage.remote.as_ref().filter(|_| !error.is_passing());
        let Some(remote) = remote else { return Err(error) };
        Reach::Archive.wait(remote.check(&object.name, whole))?;
        if object.path.exists() {
            tracing::warn!(%error, "the archive's copy will serve instead");
            let _changes = self.changes()?;
            std::fs::remove_file(&object.path)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_years_pauses_fit_the_limit_and_a_short_history_is_read_slowly() {
        let (month, blocks) = (Duration::from_secs(30 * 86_400), 15_768_000);
        assert!(pause_after(10_000_000, blocks.into(), month) * 2 * blocks <= month / 3);
        assert_eq!(pause_after(8_000_000, 1_000, month), Duration::from_secs(2));
    }
}
