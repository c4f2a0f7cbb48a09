//! Where the [marks](crate::marks) say that the archive is now.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::{
    Error,
    error::unavailable,
    marks::{Mark, MoveId, Place, Step},
    store::Store,
};

/// The most moves that are followed in a row. Marks that were edited could lead in a circle.
const MOST_MOVES: usize = 16;
/// How long the new place of an unfinished move has to answer. It may be gone for good.
pub(crate) const TARGET_WAIT: Duration = Duration::from_secs(5);
/// While a call waits for the new place, it looks this often whether the move is still under way.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Route {
    /// The place that has every object, and that decides claims.
    pub home: Place,
    target: OnceCell<Arc<dyn Store>>,
}

impl Route {
    pub fn at(home: Place) -> Self {
        Self { home, target: OnceCell::new() }
    }

    pub async fn find(start: &Place) -> Result<Self, Error> {
        let mut place = start.read().await?;
        for _ in 0..MOST_MOVES {
            match successor(&place).await? {
                Some(next) => place = next,
                None => return Ok(Self::at(place)),
            }
        }
        Err(unavailable(format!("{} lead in a circle", start.describe_marks())))
    }

    /// The move that is under way.
    pub fn leaving(&self) -> Option<&MoveId> {
        self.home.last().filter(|mark| mark.step == Step::Leaving).map(|mark| &mark.id)
    }

    /// Does `work` in the place to which a move is under way, if one is.
    pub async fn at_target<T, Work: Future<Output = Result<T, Error>>>(
        &self,
        work: impl FnOnce(Arc<dyn Store>) -> Work,
    ) -> Result<Option<T>, Error> {
        let Some(id @ MoveId { from, to, .. }) = self.leaving() else { return Ok(None) };
        let open = async || other_end(&self.home, id, to).await.map(|it| it.archive.store);
        let done = async { work(self.target.get_or_try_init(open).await?.clone()).await };
        let ended = async {
            sleep(RECHECK_INTERVAL).await;
            while self.home.is_unchanged().await != Ok(false) {
                sleep(RECHECK_INTERVAL).await;
            }
        };
        let done = tokio::select! {
            biased;
            done = done => done,
            () = ended => return Err(unavailable(format!("its move to {to} ended meanwhile"))),
        };
        done.map(Some).map_err(|error| {
            unavailable(format!(
                "its move to {to} is stuck, and `kestrel archive move {from}` would cancel that: {error}"
            ))
        })
    }
}

/// The place to look at next, unless this one is the archive's home.
async fn successor(place: &Place) -> Result<Option<Place>, Error> {
    let Some(Mark { step, id }) = place.last() else { return Ok(None) };
    match step {
        Step::Arrived | Step::Cancelled => Ok(None),
        Step::Moved => other_end(place, id, &id.to).await.map(Some).map_err(|error| {
            unavailable(format!("it has moved from {} to {}: {error}", place.location, id.to))
        }),
        // The mark that followed may be lost. If the new place is away, writes and claims will fail.
        Step::Leaving => {
            let target = timeout(TARGET_WAIT, place.read_other(&id.to)).await;
            let target = target.ok().and_then(Result::ok);
            Ok(target.filter(|target| target.step_of(id) == Some(Step::Arrived)))
        }
        Step::Incoming => match (other_end(place, id, &id.from).await, place.last_departure()) {
            (Ok(source), _) => Ok((source.step_of(id) != Some(Step::Moved)).then_some(source)),
            // A move back to this place may have stopped before its second mark.
            (Err(_), Some(earlier)) => other_end(place, earlier, &earlier.to).await.map(Some),
            (Err(error), None) => Err(unavailable(format!(
                "its move from {} to {} has not ended: {error}. If it did end and the old place is gone, \
                 remove {}",
                id.from,
                place.location,
                place.describe_marks()
            ))),
        },
    }
}

/// A mark counts only if the other place knows of its move. So whoever can write to one place cannot
/// send nodes to a folder or a bucket where they cannot write themselves.
async fn other_end(place: &Place, id: &MoveId, end: &crate::Location) -> Result<Place, Error> {
    let other = place.read_other(end).await?;
    match other.step_of(id) {
        Some(_) => Ok(other),
        None => Err(Error::Setup(format!("{} do not name that move", other.describe_marks()))),
    }
}
