//! Makes TCP connections over links whose round trip is longer than a dial waits.
//!
//! A dial must fail soon, so that its callers try another node. But each new attempt would time out
//! in the same way, so the oldest is kept, and the next dial may finish it.

use std::{io, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::listen::HANDSHAKE_TIMEOUT;

pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(1);

type Attempt<T> = BoxFuture<'static, io::Result<T>>;

/// At most one attempt that has timed out, and when it began.
pub(crate) struct Unfinished<T>(Mutex<Option<(Instant, Attempt<T>)>>);

impl<T> Default for Unfinished<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Unfinished<T> {
    /// The result of `attempt`, or the connection of an earlier one if that comes first.
    pub async fn or(
        &self,
        attempt: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (began, mut attempt) = (Instant::now(), attempt.boxed());
        // The other end would have closed an older one.
        let is_recent = |(began, _): &(Instant, _)| began.elapsed() < HANDSHAKE_TIMEOUT;
        let mut earlier = self.0.lock().take().filter(is_recent);
        let finish_earlier = async {
            let result = earlier.as_mut()?.1.as_mut().await;
            earlier = None;
            result.ok()
        };
        let first = async {
            tokio::select! {
                biased;
                Some(connection) = finish_earlier => Ok(connection),
                result = &mut attempt => result,
            }
        };
        let result = timeout(DIAL_TIMEOUT, first).await;
        if result.is_err() {
            *self.0.lock() = earlier.or(Some((began, attempt)));
        }
        result?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many dials it takes to connect, if the attempts take this long in turn.
    async fn dials(attempts_ms: impl IntoIterator<Item = u64>) -> Option<usize> {
        let unfinished = Unfinished::default();
        for (count, ms) in (1..).zip(attempts_ms) {
            let started = Instant::now();
            let result = unfinished.or(tokio::time::sleep(Duration::from_millis(ms)).map(Ok)).await;
            assert!(started.elapsed() <= DIAL_TIMEOUT);
            if result.is_ok() {
                return Some(count);
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_round_trip_connects_and_a_lost_attempt_holds_up_no_other() {
        assert_eq!(dials([1_050; 9]).await, Some(2));
        assert_eq!(dials([2_500; 9]).await, Some(3));
        assert_eq!(dials([1_000_000, 10]).await, Some(2));
        assert_eq!(dials([1_000_000].into_iter().chain([1_050; 9])).await, Some(7));
    }
}
