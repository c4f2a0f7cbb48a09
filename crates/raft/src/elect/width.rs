//! Tells a leader whose link is too narrow from one whose link is full, as any other's would be.
//!
//! Megabytes on their way delay every probe, so the idle links between the followers always seem
//! quicker. A follower therefore holds the delay against the leader only after a *trial*, in which
//! another follower has sent it bytes at twice the rate that the leader's link carries.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use kestrel_net::{Net, Peer};
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::wire::client::CALL_LIMIT;

const BUCKET_MS: u64 = 100;
/// A rate is taken over this long, and no trial starts before the leader's has been.
const WINDOW_MS: u64 = 500;
/// The highest rate of this long counts, since a command pauses between arriving and leaving.
pub const MEMORY_MS: u64 = 3_000;
/// How long the result of a trial stands. So trials take at most a tenth of a link.
const RESULT_LASTS_MS: u64 = 5_000;
const LEAST_TRIAL_BYTES: u64 = 128 << 10;
const MOST_TRIAL_BYTES: u64 = 4 << 20;

/// Asks for this many bytes.
#[derive(Clone, Serialize, Deserialize)]
struct Sample(u64);
call!(Sample => Bytes, "/raft/Sample", &[Role::Log, Role::Ledger]);

pub fn serve(net: &Net) {
    net.handle(|_, Sample(bytes)| async move {
        Ok(vec![0; bytes.min(MOST_TRIAL_BYTES) as usize].into())
    });
}

/// The bytes a second at which `peer` sends to this replica. `None` if that is under twice `load`.
pub async fn try_out(peer: Peer, load: u64) -> Option<u64> {
    let peer = peer.for_bulk();
    let time = async |bytes| {
        let asked = Instant::now();
        peer.call(&Sample(bytes), CALL_LIMIT).await.ok().map(|_| asked.elapsed())
    };
    // The first call also connects.
    let round_trip = time(0).await?.min(time(0).await?);
    let bytes = (load * WINDOW_MS / 1_000).clamp(LEAST_TRIAL_BYTES, MOST_TRIAL_BYTES);
    let allowed = Duration::from_secs_f64(bytes as f64 / (2 * load) as f64).min(CALL_LIMIT);
    let took = timeout(round_trip + allowed, time(bytes)).await.ok()??;
    Some((bytes as f64 / took.saturating_sub(round_trip).as_secs_f64()) as u64)
}

/// The rate at which a count of bytes has lately risen.
#[derive(Default)]
pub struct Inflow {
    total: u64,
    /// The bytes of each bucket that had any, by its start.
    buckets: VecDeque<(u64, u64)>,
}

impl Inflow {
    /// In bytes a second.
    pub fn observe(&mut self, total: u64, now_ms: u64) -> u64 {
        let (bytes, bucket_ms) = (total - self.total, now_ms - now_ms % BUCKET_MS);
        self.total = total;
        match self.buckets.back_mut() {
            Some((at_ms, sum)) if *at_ms == bucket_ms => *sum += bytes,
            _ if bytes > 0 => self.buckets.push_back((bucket_ms, bytes)),
            _ => {}
        }
        while self.buckets.pop_front_if(|(at_ms, _)| *at_ms + MEMORY_MS <= now_ms).is_some() {}
        let window = |(first, (from_ms, _)): (usize, &(u64, u64))| -> u64 {
            let later = self.buckets.range(first..);
            later.take_while(|(at_ms, _)| *at_ms < from_ms + WINDOW_MS).map(|it| it.1).sum()
        };
        self.buckets.iter().enumerate().map(window).max().unwrap_or(0) * 1_000 / WINDOW_MS
    }
}

/// A follower's trials.
#[derive(Default)]
pub struct Trials {
    loaded_since_ms: Option<u64>,
    is_running: bool,
    /// The rate that the last one showed, and when.
    result: Option<(u64, u64)>,
}

impl Trials {
    /// Notes the leader's `load`, and says whether the time that its links take counts against it.
    pub fn links_count(&mut self, load: u64, now_ms: u64) -> bool {
        self.loaded_since_ms = (load > 0).then(|| self.loaded_since_ms.unwrap_or(now_ms));
        self.result.take_if(|(_, at_ms)| *at_ms + RESULT_LASTS_MS <= now_ms);
        load == 0 || self.result.is_some_and(|(rate, _)| rate >= 2 * load)
    }

    /// Starts one, if it could tell anything new.
    pub fn start(&mut self, now_ms: u64) -> bool {
        let is_measured = self.loaded_since_ms.is_some_and(|at_ms| at_ms + WINDOW_MS <= now_ms);
        let starts = is_measured && !self.is_running && self.result.is_none();
        self.is_running |= starts;
        starts
    }

    pub fn ended(&mut self, rate: Option<u64>, now_ms: u64) {
        (self.is_running, self.result) = (false, Some((rate.unwrap_or(0), now_ms)));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_faults::{Fault, Injector};
    use kestrel_node::{
        Secrets,
        testing::{TestCluster, empty_genesis},
    };

    use super::*;

    #[tokio::test]
    async fn a_trial_passes_only_on_a_link_that_is_twice_as_wide_as_the_load() {
        const LOAD: u64 = 500_000;
        let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
        let nodes = [("a", Role::Log), ("b", Role::Log)];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let fellow = cluster.open("b", Secrets::default(), Some(injector.clone())).await;
        serve(&fellow.net);
        let peer = cluster.client("a", Role::Log).peer("b");
        let passes = async || try_out(peer.clone(), LOAD).await >= Some(2 * LOAD);
        // On a busy machine a trial can fail by chance.
        timeout(Duration::from_secs(60), async { while !passes().await {} }).await.unwrap();

        // This link needs 500 ms for a trial's bytes, which have 250 ms and a round trip. So it can
        // pass only if the machine has held up both earlier calls, and then it takes a second in all.
        let _cap = injector.inject(Fault::CappedLink { kbit_s: 4_000.try_into().unwrap() });
        for _ in 0..10 {
            let began = Instant::now();
            let has_passed = passes().await;
            assert!(
                !has_passed || began.elapsed() >= Duration::from_secs(1),
                "a narrow link passed"
            );
        }
    }

    #[test]
    fn a_rate_shows_at_once_outlasts_a_pause_and_then_ends() {
        let mut inflow = Inflow::default();
        let steps = [(0, 0), (100, 10), (500, 400), (600, 500), (600, 2_900), (600, 3_500)];
        let rates = steps.map(|(total, now_ms)| inflow.observe(total, now_ms));
        assert_eq!(rates, [0, 200, 1_000, 1_000, 1_000, 0]);
    }
}
