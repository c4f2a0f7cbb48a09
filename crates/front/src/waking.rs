//! A node that has stood still takes no filter's changes for a moment.
//!
//! The polls that it then finds may be ones that their clients have given up. On a WebSocket nothing
//! shows that, and the client would drop the reply. An empty answer is always safe.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded},
};
use kestrel_net::{Net, next_tick};
use kestrel_rpc_types::answers::answer;
use parking_lot::Mutex;

const TICK: Duration = Duration::from_secs(1);
/// viem gives up on a call after 10 s, and a poll may itself take 5 s.
const STANDSTILL: Duration = Duration::from_secs(5);
/// The time in which a node reads the requests that have gathered.
const READING_TIME: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Waking(Arc<Mutex<Seen>>);

struct Seen {
    ran_at: Instant,
    woke_at: Option<Instant>,
}

impl Waking {
    pub fn spawn(net: &Net) -> Self {
        let this = Self(Arc::new(Mutex::new(Seen { ran_at: Instant::now(), woke_at: None })));
        let ticking = this.clone();
        net.spawn(async move {
            loop {
                next_tick(TICK).await;
                ticking.woke_at();
            }
        });
        this
    }

    /// Answers a filter's poll, unless it may have waited through a standstill.
    pub fn guard<Polling: Future<Output = Answer<Encoded>>, Poll: FnOnce(Request) -> Polling>(
        &self,
        request: Request,
        poll: Poll,
    ) -> impl Future<Output = Answer<Encoded>> + use<Polling, Poll> {
        let (this, arrived) = (self.clone(), Instant::now());
        let (guarded, effects) = request.gathering_effects();
        let polling = poll(guarded);
        async move {
            let changes = polling.await;
            if changes.is_ok() && this.woke_at().is_some_and(|at| arrived < at + READING_TIME) {
                return answer(Ok([(); 0]));
            }
            effects.take().into_iter().for_each(|effect| request.when_answered(effect));
            changes
        }
    }

    /// When the last standstill ended, which may be now.
    fn woke_at(&self) -> Option<Instant> {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        if now - std::mem::replace(&mut seen.ran_at, now) >= STANDSTILL {
            seen.woke_at = Some(now);
        }
        seen.woke_at
    }
}
