//! The marks with which each place records the moves to it and from it.
//!
//! They are the objects `moves/1`, `moves/2` and so on. Each is created only if it is absent, so of two
//! commands that have seen the same marks only one adds the next. One read shows that none has been added.

use std::sync::Arc;

use kestrel_net::checked;
use serde::{Deserialize, Serialize};

use crate::{Archive, Created, Error, Location, error::unavailable};

pub(crate) const FOLDER: &str = "moves";

/// Opens one folder, always the same, at any location.
pub(crate) type Open = Arc<dyn Fn(&Location) -> Result<Archive, Error> + Send + Sync>;

/// Two commands that begin the same move give it the same ID, and so write the same marks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MoveId {
    pub from: Location,
    pub to: Location,
    /// That of its first mark in the old place.
    pub number: u64,
}

/// A move writes the first four in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Step {
    /// In the new place, which is not yet whole.
    Incoming,
    /// In the old place. From here on, whoever writes there also writes to the new one.
    Leaving,
    /// In the old place. This one decides the move.
    Moved,
    /// In the new place, which no longer needs the old one.
    Arrived,
    /// In the old place, instead of `Moved`.
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub step: Step,
    #[serde(flatten)]
    pub id: MoveId,
}

/// A location, and its marks when they were last read.
#[derive(Clone)]
pub(crate) struct Place {
    pub location: Location,
    pub archive: Archive,
    open: Open,
    /// Those that are whole, in order.
    marks: Vec<Mark>,
    /// The number of the next mark, or 0 if they have not been read.
    pub next: u64,
}

impl Place {
    pub fn unread(location: &Location, open: Open) -> Result<Self, Error> {
        let (location, archive) = (location.clone(), open(location)?);
        Ok(Self { location, archive, open, marks: Vec::new(), next: 0 })
    }

    pub fn is_read(&self) -> bool {
        self.next > 0
    }

    pub async fn read_other(&self, location: &Location) -> Result<Self, Error> {
        Self::unread(location, self.open.clone())?.read().await
    }

    /// A mark that is lost is left out, since another here or at the other place says the same.
    pub async fn read(&self) -> Result<Self, Error> {
        let mut place = self.read_as_it_is().await?;
        // A cancel that has not seen this mark may yet follow it, so it counts only once it is repeated.
        if let Some(Mark { step: Step::Moved, id }) = place.last().cloned()
            && place.archive.find(&doubt(place.next - 1)).await?.is_some()
        {
            place.repeat(Step::Moved, &id).await?;
            return self.read_as_it_is().await;
        }
        Ok(place)
    }

    async fn read_as_it_is(&self) -> Result<Self, Error> {
        let names = self.archive.list(FOLDER).await?;
        let mut numbers = Vec::from_iter(names.iter().filter_map(|(it, _)| it.parse::<u32>().ok()));
        numbers.sort_unstable();
        let mut marks = Vec::new();
        for number in &numbers {
            let decode = |bytes: bytes::Bytes| checked::decode::<Mark>(&bytes).ok();
            match self.archive.fetch(&name((*number).into()), None, decode).await {
                Err(error) if error.is_loss() => {}
                mark => marks.push(mark?.value),
            }
        }
        if marks.is_empty() && !numbers.is_empty() {
            return Err(unavailable(format!("{} are all damaged", self.describe_marks())));
        }
        let next = numbers.last().map_or(0, |last| u64::from(*last)) + 1;
        Ok(Self { marks, next, ..self.clone() })
    }

    pub fn describe_marks(&self) -> String {
        format!("the marks in {}/{}", self.location, self.archive.key(FOLDER))
    }

    pub async fn is_unchanged(&self) -> Result<bool, Error> {
        match self.archive.read(&name(self.next)).await {
            Err(error) if error.is_loss() => Ok(false),
            next => Ok(next?.is_none()),
        }
    }

    pub fn last(&self) -> Option<&Mark> {
        self.marks.last()
    }

    /// The move by which the archive last went away from here.
    pub fn last_departure(&self) -> Option<&MoveId> {
        self.marks.iter().rfind(|mark| mark.step == Step::Moved).map(|mark| &mark.id)
    }

    /// How far a move has got, as far as this place knows.
    pub fn step_of(&self, id: &MoveId) -> Option<Step> {
        self.marks.iter().rfind(|mark| mark.id == *id).map(|mark| mark.step)
    }

    /// Adds a mark unless it is the last already. It fails if another has come since they were read.
    pub async fn mark(&mut self, step: Step, id: &MoveId) -> Result<(), Error> {
        let mark = Mark { step, id: id.clone() };
        if self.last() == Some(&mark) {
            return Ok(());
        }
        self.add(mark).await
    }

    /// Says twice that the archive has arrived. Once the old place is deleted nothing else does, and
    /// the loss of one small object must not make this place look half filled.
    pub async fn arrive(&mut self, id: &MoveId) -> Result<(), Error> {
        self.mark(Step::Arrived, id).await?;
        self.repeat(Step::Arrived, id).await
    }

    /// Cancels a move without a vote on the next mark, since a dead command's vote for `Moved` would win that.
    ///
    /// That command may only have stalled, and a bucket may let its put replace another. So this casts
    /// doubt on the next mark before it looks for that, and whoever reads `Moved` then looks for the doubt.
    /// If this misses the mark, and a reader sees both, the vote on the mark after it decides.
    pub async fn abandon(&mut self, id: &MoveId) -> Result<(), Error> {
        self.archive.store(&doubt(self.next), Default::default()).await?;
        if !self.is_unchanged().await? {
            return Err(overtaken());
        }
        self.next += 1;
        self.add(Mark { step: Step::Cancelled, id: id.clone() }).await?;
        self.fill_gap().await
    }

    /// Nodes look only for the next mark, so they learn of an abandoned move from the one that it skipped.
    pub async fn fill_gap(&self) -> Result<(), Error> {
        let Some(last @ Mark { step: Step::Cancelled, .. }) = self.last() else { return Ok(()) };
        let skipped = self.next.saturating_sub(2);
        if self.archive.find(&doubt(skipped)).await?.is_some() {
            _ = self.archive.fill(&name(skipped), checked::encode(last).into()).await?;
        }
        Ok(())
    }

    async fn repeat(&mut self, step: Step, id: &MoveId) -> Result<(), Error> {
        match self.add(Mark { step, id: id.clone() }).await {
            Err(error) if error == overtaken() => Ok(()),
            added => added,
        }
    }

    async fn add(&mut self, mark: Mark) -> Result<(), Error> {
        let bytes = checked::encode(&mark).into();
        match self.archive.create(&name(self.next), bytes).await? {
            Created::Ours => self.marks.push(mark),
            Created::Taken(_) => return Err(overtaken()),
        }
        self.next += 1;
        Ok(())
    }
}

fn name(number: u64) -> String {
    format!("{FOLDER}/{number}")
}

fn doubt(number: u64) -> String {
    format!("{FOLDER}/{number}.doubted")
}

pub(crate) fn overtaken() -> Error {
    Error::Setup("another command has changed this move of the archive meanwhile".into())
}
