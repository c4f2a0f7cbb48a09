//! Moves the archive while nodes use it. Each step may be interrupted anywhere, and run again.
//!
//! [`Move::begin`] marks both places, [`Move::copy`] copies what was stored before that, and
//! [`Move::finish`] makes the new place the archive. Nodes [follow](crate::following) the marks.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::{
    Created, Error, Location, PART_BYTES,
    error::if_present,
    marks::{self, Mark, MoveId, Open, Place, Step, overtaken},
    route::{Route, TARGET_WAIT},
    votes,
};

const COPIES_AT_ONCE: usize = 8;
/// An object up to this size is copied in one piece.
const WHOLE_BYTES: u64 = 3 * PART_BYTES as u64;
/// How often an object is copied before the move gives up on it, as one that keeps changing or failing.
const MOST_COPIES: usize = 8;
/// The folder of the objects that say which history is the chain.
const CLAIMS: &str = "epochs";
/// The folders whose objects are replaced by newer ones. Any other name stands for one content.
pub(crate) const REPLACEABLE: [&str; 3] = ["state", "catalogs", "scrub"];
pub(crate) const PROBES: &str = "probe";

pub struct Move {
    id: MoveId,
    source: Place,
    target: Place,
}

impl Move {
    /// Begins to move `folder` from wherever the marks at `start` lead,
    /// or takes up such a move. `None` means that it is at `to` already, and that any
    /// move away from there is now cancelled.
    pub async fn begin(
        start: &Location,
        folder: &str,
        to: &Location,
    ) -> Result<Option<Self>, Error> {
        Self::begin_with(crate::insisting_opener(folder), start, to).await
    }

    pub(crate) async fn begin_with(
        open: Open,
        start: &Location,
        to: &Location,
    ) -> Result<Option<Self>, Error> {
        let mut source = Route::find(&Place::unread(start, open)?).await?.home;
        match source.last().cloned() {
            Some(Mark { step: Step::Incoming, id }) => source.arrive(&id).await?,
            Some(Mark { step: Step::Leaving, id }) if id.to != *to && source.location != *to => {
                return Err(Error::Setup(format!(
                    "a move to {} is under way: name that place to finish it, or {} to cancel it",
                    id.to, source.location
                )));
            }
            Some(Mark { step: Step::Leaving, id }) if id.to != *to => {
                match can_arrive(&source, &id).await {
                    true => source.mark(Step::Cancelled, &id).await?,
                    false => source.abandon(&id).await?,
                }
            }
            Some(Mark { step: Step::Leaving, id }) => {
                let target = source.read_other(to).await?;
                if target.step_of(&id) == Some(Step::Incoming) {
                    return Ok(Some(Self { id, source, target }));
                }
                source.abandon(&id).await?;
            }
            _ => source.fill_gap().await?,
        }
        if source.location == *to {
            return Ok(None);
        }
        let mut target = source.read_other(to).await?;
        check_target(&source, &target).await?;
        // Another command may have finished this move by now, and the target would then be in use.
        if !source.is_unchanged().await? {
            return Err(overtaken());
        }
        let id = MoveId { from: source.location.clone(), to: to.clone(), number: source.next };
        target.mark(Step::Incoming, &id).await?;
        source.mark(Step::Leaving, &id).await?;
        Ok(Some(Self { id, source, target }))
    }

    /// Sees to it that the new place has the same bytes as the old one for every object, except in
    /// the folders `left_out`. `note` is given the size of each. Returns why any were left behind.
    pub async fn copy(
        &self,
        left_out: &[&str],
        mut note: impl FnMut(u64),
    ) -> Result<Vec<Error>, Error> {
        let (mut folders, mut left) = (vec![String::new()], Vec::new());
        while let Some(folder) = folders.pop() {
            let (mut objects, left_before) = (Vec::new(), left.len());
            for (name, size) in self.source.archive.list(&folder).await? {
                // Each role has probes of its own, which prove something only where they were written.
                let is_probes = name == PROBES;
                let name = format!("{folder}{name}");
                match size {
                    Some(size) => objects.push((name, size)),
                    None if is_probes
                        || name == marks::FOLDER
                        || name.ends_with(votes::SUFFIX)
                        || left_out.contains(&&*name) => {}
                    None => folders.push(name + "/"),
                }
            }
            let copy = |(name, size): (String, _)| async move {
                // Old objects may be removed at any time.
                (if_present(self.make_equal(&name, size).await), name, size)
            };
            let mut copies = stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE);
            while let Some((copied, name, size)) = copies.next().await {
                match copied {
                    Ok(None) => {}
                    Ok(Some(true)) => note(size),
                    Ok(Some(false)) => left.push(self.conflict(&name)),
                    Err(error) if error.is_loss() => left.push(error),
                    Err(error) => return Err(error),
                }
            }
            // An epoch that was left behind would seem never to have been claimed.
            if folder.starts_with(CLAIMS) && left.len() > left_before {
                return Err(left.swap_remove(left_before));
            }
        }
        Ok(left)
    }

    fn conflict(&self, name: &str) -> Error {
        let key = self.source.archive.key(name);
        Error::Setup(format!("the two places differ in {key}: remove the copy that is damaged"))
    }

    /// Returns false if the new place has other bytes, which may be the only good ones. A loss is always
    /// the old place's.
    ///
    /// A node may replace the object in both places meanwhile. So a copy that replaces anything could
    /// be stale, and is compared afterwards.
    async fn make_equal(&self, name: &str, size: u64) -> Result<bool, Error> {
        let (from, to) = (&self.source.archive, &self.target.archive);
        let of_target = |error: Error| Error::Setup(format!("{}: {error}", self.id.to));
        let is_replaceable = name.split('/').any(|folder| REPLACEABLE.contains(&folder));
        if size <= WHOLE_BYTES {
            let bytes = from.fetch(name, None, Some).await?;
            match to.fill(name, bytes).await {
                Ok(Created::Ours) => return Ok(true),
                Err(error) if !error.is_loss() => return Err(of_target(error)),
                _ => {}
            }
        }
        let mut failure = Error::Setup(format!("{name} keeps changing while it is copied"));
        for _ in 0..MOST_COPIES {
            let wanted = from.digest(name).await?;
            match if_present(to.digest(name).await) {
                Ok(Some(found)) if found == wanted => return Ok(true),
                Err(error) if !error.is_loss() => return Err(of_target(error)),
                found if found != Ok(None) && !is_replaceable => return Ok(false),
                // Once the move has ended, the new place is right wherever the two differ.
                _ if !self.source.is_unchanged().await? => return Err(overtaken()),
                _ if size <= WHOLE_BYTES => {
                    to.store(name, from.fetch(name, None, Some).await?).await.map_err(of_target)?;
                }
                _ => {
                    let parts = from.read_parts(name).await?.map_err(std::io::Error::other);
                    match to.store_parts(name, size, parts).await {
                        // The call that completes an upload can be repeated only with all its parts.
                        Err(error @ Error::Unavailable(_)) => failure = of_target(error),
                        stored => drop(stored.map_err(of_target)?),
                    }
                }
            }
        }
        Err(failure)
    }

    /// Call it only after [`Move::copy`] has succeeded.
    pub async fn finish(mut self) -> Result<(), Error> {
        // A place that has been emptied meanwhile has lost its mark too.
        self.target = self.target.read().await?;
        match self.target.step_of(&self.id) {
            Some(Step::Incoming) => {}
            Some(Step::Arrived) => return Ok(()),
            _ => return Err(overtaken()),
        }
        self.source.mark(Step::Moved, &self.id).await?;
        if self.source.read().await?.step_of(&self.id) == Some(Step::Cancelled) {
            return Err(overtaken());
        }
        self.target.arrive(&self.id).await
    }
}

/// Whether the new place still waits for the archive, and takes writes.
async fn can_arrive(source: &Place, id: &MoveId) -> bool {
    let check = async {
        let target = source.read_other(&id.to).await.ok();
        target.filter(|it| it.step_of(id) == Some(Step::Incoming))?.archive.probe().await.ok()
    };
    timeout(TARGET_WAIT, check).await == Ok(Some(()))
}

/// The new place may have an earlier copy of the archive, but must not be the archive under another
/// name, or one from which another chain has been started.
async fn check_target(source: &Place, target: &Place) -> Result<(), Error> {
    let (from, to) = (&source.location, &target.location);
    if target.archive.shows_in(&source.archive).await? {
        return Err(Error::Setup(format!("{to} is {from} under another name")));
    }
    for (name, _) in target.archive.list(CLAIMS).await? {
        let name = format!("{CLAIMS}/{name}");
        if target.archive.read(&name).await? != source.archive.read(&name).await? {
            let key = target.archive.key(&name);
            return Err(Error::Setup(format!(
                "{to} has its own {key}, so another cluster may have used it: name an empty place"
            )));
        }
    }
    Ok(())
}
