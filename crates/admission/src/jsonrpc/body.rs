//! Reading a request's bytes, within the budget and its deadlines.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{Budget, Caller, Permit, connections::PROGRESS_BYTES};

/// While others wait for its memory, a body has to bring a [`CONTENDED_STEPS`]th of its size in
/// each of these.
const CONTENDED_STALL: Duration = Duration::from_millis(250);
const CONTENDED_STEPS: usize = 32;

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
            let (target, asked_at) = (length.max(2 * self.budgeted).min(most), Instant::now());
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
            self.moved.0 += asked_at.elapsed();
            self.hurried.0 += asked_at.elapsed();
        }
        Ok(())
    }

    /// Returns when the body is overdue, unless it grows first.
    pub fn overdue(&mut self) -> impl Future<Output = Unread> + '_ {
        let (now, length) = (Instant::now(), self.bytes.len());
        if length >= self.moved.1 + PROGRESS_BYTES {
            self.moved = (now, length);
        }
        if length > self.hurried.1 + self.budgeted / CONTENDED_STEPS {
            self.hurried = (now, length);
        }
        let (last, mut check) = (self.moved.0 + self.stall, self.hurried.0 + CONTENDED_STALL);
        async move {
            loop {
                sleep_until(check.min(last)).await;
                if check >= last || self.permits.iter().any(Permit::is_contended) {
                    return Unread::TooSlow;
                }
                check = Instant::now() + CONTENDED_STALL;
            }
        }
    }
}
