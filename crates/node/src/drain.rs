//! An orderly stop. The node fails `/ready`, and goes on working until each of its parts has handed
//! its work to another node.
//!
//! Only time depends on it: a node is safe to kill at any point of a drain, as at any other.
//! `journal/draining.md` has what each step gains.

use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::CancellationToken;

/// How long a closing public port lets a held call run on, which is what stock wallets wait for one.
const HELD_CALLS: Duration = Duration::from_secs(10);

/// The `[drain]` section of a node's config.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long the public port serves as usual after `/ready` has begun to fail.
    pub notice_seconds: u32,
    /// The node exits after this long, whatever is left to do.
    pub limit_seconds: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self { notice_seconds: 10, limit_seconds: 60 }
    }
}

impl Settings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn notice(&self) -> Duration {
        Duration::from_secs(self.notice_seconds.into())
    }

    pub fn limit(&self) -> Duration {
        Duration::from_secs(self.limit_seconds.into())
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        match self.limit_seconds == 0 || self.notice_seconds < self.limit_seconds {
            true => Ok(()),
            false => Err("drain.notice_seconds: (10 unless set) must be below drain.limit_seconds"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Serving,
    HandingOver,
    /// The node has no work left, and saves what shortens its next start.
    Saving,
}

#[derive(Debug, Default)]
struct State {
    stage: Stage,
    /// What keeps each stage from ending.
    holds: Vec<(Stage, &'static str)>,
    /// Something has asked for `/ready`, so there may be a balancer to wait for.
    is_watched: bool,
    /// It has asked in a way that tells a node that drains from one that is dead. Such a balancer ends
    /// the calls at a node that refuses its check.
    is_watched_for_death: bool,
    /// When a balancer can be expected to have noticed that the public port is open.
    noticed_at: Option<Instant>,
    are_answers_due: bool,
}

/// A node's drain, which may not have begun. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Drain(watch::Sender<State>);

/// Keeps a draining node running until it is dropped.
#[must_use]
pub struct Hold(Drain, (Stage, &'static str));

impl Drain {
    /// Begins the drain, and returns when the process may exit.
    pub async fn run(&self) {
        for stage in [Stage::HandingOver, Stage::Saving] {
            self.0.send_modify(|state| state.stage = stage);
            self.until(|state| state.holds.iter().all(|(held, _)| *held > stage)).await;
        }
    }

    pub fn has_begun(&self) -> bool {
        self.0.borrow().stage > Stage::Serving
    }

    pub async fn begun(&self) {
        self.until(|state| state.stage > Stage::Serving).await;
    }

    /// `waiting_for` is a phrase such as "its proof", which the node's status shows.
    pub fn hold(&self, waiting_for: &'static str) -> Hold {
        self.hold_stage(Stage::HandingOver, waiting_for)
    }

    /// Runs `work` once the drain begins. From now on, the drain waits until that ends or is dropped.
    pub fn hand_over<F: Future<Output = ()>>(
        &self,
        waiting_for: &'static str,
        work: F,
    ) -> impl Future<Output = ()> + use<F> {
        let hold = self.hold(waiting_for);
        async move {
            hold.due().await;
            work.await;
        }
    }

    /// A hold that is [due](Hold::due) only once all the others have gone.
    pub fn hold_last(&self, waiting_for: &'static str) -> Hold {
        self.hold_stage(Stage::Saving, waiting_for)
    }

    /// Returns when the public port has been closing for so long that a held call must be answered.
    pub async fn answers_due(&self) {
        self.until(|state| state.are_answers_due).await;
    }

    /// What the drain waits for, if it has begun.
    pub fn waiting_for(&self) -> Option<Vec<&'static str>> {
        let state = self.0.borrow();
        let due = state.holds.iter().filter(|(stage, _)| *stage <= state.stage);
        (state.stage > Stage::Serving).then(|| due.map(|(_, what)| *what).collect())
    }

    /// Whether a balancer sends to the public port: `false` while the port is too new to tell, and
    /// then `None` if nothing watches `/ready`.
    pub(crate) fn is_in_balancer(&self) -> Option<bool> {
        let state = self.0.borrow();
        let is_noticed = state.noticed_at? <= Instant::now();
        (state.is_watched || !is_noticed).then_some(is_noticed)
    }

    pub(crate) fn note_probe(&self, looks_for_death: bool) {
        // Nothing waits for this to change.
        self.0.send_if_modified(|state| {
            state.is_watched = true;
            state.is_watched_for_death |= looks_for_death;
            false
        });
    }

    /// Runs a public port, which ends once `closing` is cancelled and its connections have gone.
    /// `checks` takes its new connections meanwhile, if a balancer would take their refusal for death.
    pub(crate) fn close_port<F: Future<Output = ()>, C: Future<Output = ()>>(
        &self,
        (port, checks): (F, C),
        closing: CancellationToken,
        settings: Settings,
    ) -> impl Future<Output = ()> + use<F, C> {
        let (drain, notice) = (self.clone(), self.hold("balancers to notice"));
        self.0.send_modify(|state| state.noticed_at = Some(Instant::now() + settings.notice()));
        let close = async move {
            notice.due().await;
            if drain.0.borrow().is_watched {
                sleep(settings.notice()).await;
            }
            let _clients = drain.hold("its clients to leave");
            drop(notice);
            closing.cancel();
            let checks = drain.0.borrow().is_watched_for_death.then_some(checks);
            let held_calls = async {
                sleep(HELD_CALLS).await;
                drain.0.send_modify(|state| state.are_answers_due = true);
            };
            tokio::join!(OptionFuture::from(checks), held_calls);
            std::future::pending().await
        };
        async move {
            tokio::select! { () = port => {}, never = close => never }
        }
    }

    fn hold_stage(&self, stage: Stage, waiting_for: &'static str) -> Hold {
        self.0.send_modify(|state| state.holds.push((stage, waiting_for)));
        Hold(self.clone(), (stage, waiting_for))
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.0.subscribe().wait_for(holds).await);
    }
}

impl Hold {
    /// Returns once the drain waits for this.
    pub async fn due(&self) {
        self.0.until(|state| state.stage >= self.1.0).await;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| {
            let place = state.holds.iter().position(|hold| *hold == self.1);
            state.holds.remove(place.expect("each hold is listed once"));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_drain_waits_for_every_hand_over_and_then_for_the_last_hold() {
        let drain = Drain::default();
        let (proof, checkpoint) = (drain.hold("a proof"), drain.hold_last("a checkpoint"));
        assert_eq!(drain.waiting_for(), None);
        let mut run = pin!(drain.run());
        assert!(run.as_mut().now_or_never().is_none());
        assert_eq!(drain.waiting_for(), Some(vec!["a proof"]));
        assert!(checkpoint.due().now_or_never().is_none());

        drop(proof);
        assert!(run.as_mut().now_or_never().is_none());
        assert!(checkpoint.due().now_or_never().is_some());
        drop(checkpoint);
        assert!(run.now_or_never().is_some());
    }
}
