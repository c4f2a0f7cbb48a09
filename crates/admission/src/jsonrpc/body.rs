//! Reading a request's bytes, within the budget and its deadlines.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{Budget, Caller, Permit, connections::PROGRESS_BYTES};

/// While others wait for its memory, a body has to bring a [`CONTENDED_STEPS`]th of its size in
/// each of these.
const CONTENDED_STALL: Duration = Duration::from_millis(250);
const CONTENDED_STEPS: usize = 32;
/// A body that waits is looked at this often, so no more of a pause of this node counts against it.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unread {
    #[error("the request is too large")]
    TooLarge,
    #[error("too many requests are waiting to be read; try again shortly")]
    Busy,
    #[error("the request came too slowly")]
    TooSlow,
    #[error("the request is malformed, or was cut short")]
    Broken,
}

/// A request that is arriving. Its memory is budgeted before any of it is read.
pub struct Body {
    pub bytes: Vec<u8>,
    caller: Caller,
    /// How long it may grow with the permits that it has.
    budgeted: usize,
    permits: Vec<Permit>,
    stall: Duration,
    /// When it last grew by enough, and to what length: by the usual rule, and by the contended one.
    moved: (Instant, usize),
    hurried: (Instant, usize),
    /// When it should next be looked at.
    due: Instant,
}

impl Body {
    pub fn new(caller: &Caller, stall: Duration) -> Self {
        let start = (Instant::now(), 0);
        let (bytes, permits) = Default::default();
        Self {
            bytes,
            caller: caller.clone(),
            budgeted: 0,
            permits,
            stall,
            moved: start,
            hurried: start,
            due: start.0,
        }
    }

    /// Waits until the body may be `length` long. One that comes in pieces doubles its permits.
    pub async fn grow(
        &mut self,
        length: usize,
        most: usize,
        budget: &Budget,
    ) -> Result<(), Unread> {
        if length > most {
            return Err(Unread::TooLarge);
        }
        if length > self.budgeted {
            let (target, asked_at) = (length.max(2 * self.budgeted).min(most), self.look());
            let more = target - self.budgeted;
            let permit = match budget.take_if_free(&self.caller, more) {
                Some(permit) => permit,
                None => {
                    budget.take(&self.caller.clone().into(), more).await.or(Err(Unread::Busy))?
                }
            };
            self.permits.push(permit);
            self.budgeted = target;
            self.bytes.reserve_exact(target - self.bytes.len());
            // The wait was not the client's doing.
            self.due = asked_at;
            self.look();
        }
        Ok(())
    }

    /// Gives the time, and excuses the client for as long as this look is late.
    fn look(&mut self) -> Instant {
        let now = Instant::now();
        let late = now.saturating_duration_since(self.due);
        (self.moved.0, self.hurried.0) = (self.moved.0 + late, self.hurried.0 + late);
        self.due = now + LOOK_INTERVAL;
        now
    }

    /// Returns when the body is overdue, unless it grows first.
    pub fn overdue(&mut self) -> impl Future<Output = Unread> + '_ {
        let (now, length) = (self.look(), self.bytes.len());
        if length >= self.moved.1 + PROGRESS_BYTES {
            self.moved = (now, length);
        }
        if length > self.hurried.1 + self.budgeted / CONTENDED_STEPS {
            self.hurried = (now, length);
        }
        async move {
            let mut now = now;
            while now < self.moved.0 + self.stall
                && (now < self.hurried.0 + CONTENDED_STALL
                    || !self.permits.iter().any(Permit::is_contended))
            {
                self.due = self.due.min(self.moved.0 + self.stall);
                sleep_until(self.due).await;
                now = self.look();
            }
            Unread::TooSlow
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_node_does_not_count_against_a_body() {
        let stall = Duration::from_secs(10);
        let mut body = Body::new(&Caller::default(), stall);
        // A few bytes come at the end of the first pause, and none at the end of the second.
        assert_eq!(body.overdue().now_or_never(), None);
        advance(3 * stall).await;
        body.bytes.push(0);
        let mut overdue = std::pin::pin!(body.overdue());
        assert_eq!(overdue.as_mut().now_or_never(), None);
        advance(3 * stall).await;
        let woke = Instant::now();
        assert_eq!(overdue.await, Unread::TooSlow);
        assert!((stall * 9 / 10..=stall).contains(&woke.elapsed()), "{:?}", woke.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_is_overdue_on_time() {
        let (stall, began) = (Duration::from_secs(10), Instant::now());
        let mut body = Body::new(&Caller::default(), stall);
        while tokio::time::timeout(Duration::from_millis(30), body.overdue()).await.is_err() {
            body.bytes.push(0);
        }
        assert_eq!(began.elapsed(), stall);
    }
}
