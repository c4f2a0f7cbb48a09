//! Lets new work begin only as fast as the request threads get through what they have.
//!
//! A payment takes a few dozen turns on those threads, and each waits behind all that is ready to run.
//! With no bound on how many begin, every turn gets slower, the node's own feeds included, until no
//! payment ends in time. A bound on those in progress would also count the ones that wait for a far or
//! absent store. So a place here is held only for one trip through the threads' queue.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{runtime::Handle, task::spawn_blocking};

use crate::{Budget, Busy, Permit, Request, Reserve, Shape};

const PLACES_PER_THREAD: usize = 32;
/// The places come free in this many groups, so that each call need not send a task round.
const GROUPS: usize = 2;

pub struct Turnstile {
    places: Budget,
    group: usize,
    used: Mutex<Vec<Permit>>,
}

impl Turnstile {
    pub fn new(name: &'static str, longest_wait: Duration) -> Self {
        let capacity = PLACES_PER_THREAD * Handle::current().metrics().num_workers();
        let shape =
            Shape { name, capacity, client_share: capacity, reserve: Reserve::NONE, longest_wait };
        Self { places: Budget::new(shape), group: capacity / GROUPS, used: Mutex::default() }
    }

    pub async fn pass(&self, request: &Request) -> Result<(), Busy> {
        let place = self.places.take(request, 1).await?;
        let mut used = self.used.lock();
        used.push(place);
        if used.len() == self.group {
            let group = std::mem::take(&mut *used);
            // Only a task from another thread joins the back of the queue.
            spawn_blocking(|| tokio::spawn(async move { drop(group) }));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_so_many_pass_until_the_thread_has_got_through_its_queue() {
        let turnstile = Turnstile::new("test", Duration::from_secs(60));
        let at_once =
            std::iter::from_fn(|| turnstile.pass(&Request::default()).now_or_never()).take(1_000);
        assert_eq!(at_once.count(), PLACES_PER_THREAD);
        for _ in 0..10 * PLACES_PER_THREAD {
            assert_eq!(turnstile.pass(&Request::default()).await, Ok(()));
        }
    }
}
