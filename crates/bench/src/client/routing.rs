//! Which node gets a batch, and when a batch that has no answer is also sent to another.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use super::{
    endpoints::{EndpointHealth, Endpoints},
    hedging::Hedging,
    readiness::{Checks, Readiness},
};
use crate::{
    history::{Clock, Time},
    workload::Clients,
};

/// A call with no definite answer for this long is sent again, even if every node is slow.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const PATIENT_RESEND_AFTER: Duration = Duration::from_secs(5);
/// An impatient client copies a send after this long, if a later one was answered within it.
const IMPATIENT_DELAY: Duration = Duration::from_millis(250);
/// A balancer passes over a node for this long after a request that it failed.
const REST: Duration = Duration::from_millis(100);
/// How often a late request looks for a reason to be copied.
const POLL: Duration = Duration::from_millis(10);

pub struct Router {
    endpoints: Arc<Endpoints>,
    clock: Clock,
    turn: usize,
    manner: Manner,
    /// When the newest request that was answered promptly was made.
    prompt: Arc<Mutex<Time>>,
}

enum Manner {
    /// It avoids nodes that are slow or failing, and does not hedge.
    Plain,
    /// It hedges too, and counts a node as slow if another has answered sooner.
    Impatient,
    /// It takes the nodes that pass `/ready` in turn, however soon they answer.
    Patient {
        readiness: Arc<Readiness>,
        hedging: Arc<Mutex<Hedging>>,
        rests_until: Vec<Time>,
        _checking: JoinSet<()>,
    },
}

impl Router {
    /// `clients` is given only for sends, since no other call is hedged.
    pub fn new(endpoints: Arc<Endpoints>, clients: Option<Clients>, clock: Clock) -> Self {
        let manner = match clients {
            None => Manner::Plain,
            Some(Clients::Impatient) => Manner::Impatient,
            Some(Clients::Patient) => {
                let (readiness, mut checking) = (Arc::new(endpoints.readiness()), JoinSet::new());
                let watched = readiness.clone();
                checking.spawn(async move { watched.watch(Checks::ADVISED, drop).await });
                let (hedging, rests_until) = (Arc::default(), vec![Time::MIN; endpoints.count()]);
                Manner::Patient { readiness, hedging, rests_until, _checking: checking }
            }
        };
        Self { endpoints, clock, turn: 0, manner, prompt: Arc::new(Mutex::new(Time::MIN)) }
    }

    pub fn pick(&mut self, piling_up: bool) -> Option<usize> {
        let node = match &self.manner {
            Manner::Patient { readiness, rests_until, .. } => {
                let (count, now) = (self.endpoints.count(), self.clock.now());
                let mut nodes = (self.turn..self.turn + count).map(|node| node % count);
                nodes.find(|&node| readiness.may_use(node) && rests_until[node] <= now)
            }
            _ => self.endpoints.pick(self.turn, piling_up),
        }?;
        self.turn = node + 1;
        Some(node)
    }

    pub fn judge(&mut self, node: usize, health: EndpointHealth) {
        match (&mut self.manner, health) {
            (Manner::Patient { rests_until, .. }, EndpointHealth::Failing) => {
                rests_until[node] = self.clock.now() + REST;
            }
            (Manner::Patient { .. }, _) => {}
            _ => self.endpoints.judge(node, health),
        }
    }

    /// Notes a definite answer. Its node is slow if it came late, and after that of a later request.
    pub fn compare(&self, asked: Time, at: Time) -> EndpointHealth {
        let delay = match &self.manner {
            Manner::Plain => return EndpointHealth::Works,
            Manner::Impatient => IMPATIENT_DELAY,
            Manner::Patient { hedging, .. } => {
                let mut hedging = hedging.lock();
                hedging.note_answer(at - asked);
                hedging.delay()
            }
        };
        let mut prompt = self.prompt.lock();
        if at - asked < delay {
            *prompt = asked.max(*prompt);
        } else if *prompt > asked + delay / 2 {
            return EndpointHealth::Slow;
        }
        EndpointHealth::Works
    }

    /// Ends when the `calls` of a request that is made now are to be sent again, unless it is answered first.
    /// While every node is slow, as in an election, an early copy would only add to the load.
    pub fn until_overdue(&self, node: usize, calls: usize) -> impl Future<Output = ()> + use<> {
        let (asked, prompt) = (self.clock.now(), self.prompt.clone());
        let (delay, limit, balancer) = match &self.manner {
            Manner::Plain => (RESEND_AFTER, RESEND_AFTER, None),
            Manner::Impatient => (IMPATIENT_DELAY, RESEND_AFTER, None),
            Manner::Patient { readiness, hedging, .. } => {
                hedging.lock().note_sent(calls, asked);
                let delay = hedging.lock().delay();
                (delay, PATIENT_RESEND_AFTER, Some((readiness.clone(), hedging.clone())))
            }
        };
        let is_worth_a_copy = move || {
            let is_overtaken = *prompt.lock() > asked;
            balancer.as_ref().map_or(is_overtaken, |(readiness, hedging)| {
                !readiness.may_use(node) || is_overtaken && hedging.lock().may_copy(calls)
            })
        };
        let hedge = async move {
            sleep(delay).await;
            while !is_worth_a_copy() {
                sleep(POLL).await;
            }
        };
        async move { _ = tokio::time::timeout(limit, hedge).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn router(clients: Clients) -> Router {
        let urls = ["http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"];
        let endpoints = Endpoints::new(reqwest::Client::new(), &urls.map(String::from)).unwrap();
        let mut router = Router::new(endpoints.into(), Some(clients), Clock::start());
        if let Manner::Patient { _checking: checking, .. } = &mut router.manner {
            checking.abort_all();
        }
        router
    }

    #[tokio::test]
    async fn a_balancer_does_not_prefer_the_node_that_answers_soonest() {
        let mut router = router(Clients::Patient);
        router.judge(0, EndpointHealth::Slow);
        router.judge(1, EndpointHealth::Slow);
        assert_eq!([(); 4].map(|()| router.pick(false)), [0, 1, 2, 0].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn each_kind_of_client_copies_a_send_at_its_own_times() {
        for (clients, is_overtaken, expected_ms) in [
            (Clients::Impatient, true, 250),
            (Clients::Impatient, false, 1_000),
            (Clients::Patient, true, 1_000),
            (Clients::Patient, false, 5_000),
        ] {
            let (router, began) = (router(clients), tokio::time::Instant::now());
            let overdue = router.until_overdue(0, 1);
            if is_overtaken {
                router.compare(Time::MAX, Time::MAX);
            }
            overdue.await;
            assert_eq!(began.elapsed().as_millis(), expected_ms, "{clients}");
        }
    }
}
