//! What a verifier's work has cost, from which its standby tells how long a replay would take.
//!
//! It counts CPU time. Time on the clock would grow on a machine that is short of cores, and wake
//! the standbys that share it.

use std::collections::VecDeque;
use std::time::Duration;

use cpu_time::{ProcessTime, ThreadTime};
use kestrel_chain::Chain;
use kestrel_follower::Saved;

use crate::standby::{Checkpointed, Progress};

/// The most blocks past the last checkpoint whose cost is remembered.
const MAX_BLOCKS: usize = 4096;

/// It belongs to the thread that executes.
pub struct Effort {
    began: Duration,
    /// At the last seal.
    busy: Duration,
    cpu: Duration,
    /// `busy` for each block from the last checkpoint's on.
    sealed: VecDeque<(u64, Duration)>,
}

impl Effort {
    pub fn new() -> Self {
        Self { began: busy(), busy: Duration::ZERO, cpu: Duration::ZERO, sealed: VecDeque::new() }
    }

    pub fn on_sealed(&mut self, number: u64) {
        self.busy = busy().saturating_sub(self.began);
        self.cpu = ProcessTime::now().as_duration();
        self.sealed.truncate(self.sealed.partition_point(|(earlier, _)| *earlier < number));
        self.sealed.push_back((number, self.busy));
        self.sealed.drain(..self.sealed.len().saturating_sub(MAX_BLOCKS));
    }

    pub fn progress(&mut self, is_ready: bool, chain: &Chain, saved: Option<Saved>) -> Progress {
        let checkpoint = saved.map(|Saved { number, bytes }| {
            self.sealed.drain(..self.sealed.partition_point(|(earlier, _)| *earlier < number));
            let sealed = self.sealed.front().filter(|(first, _)| *first == number);
            Checkpointed { number, bytes, busy: sealed.map_or(Duration::ZERO, |(_, busy)| *busy) }
        });
        let (answered, Self { busy, cpu, .. }) = (chain.next_index(), self);
        Progress { is_ready, answered, busy: *busy, cpu: *cpu, checkpoint, is_draining: false }
    }
}

/// This thread's time, and the others' as if it were spread over the pool.
fn busy() -> Duration {
    let (own, all) = (ThreadTime::now().as_duration(), ProcessTime::now().as_duration());
    own + all.saturating_sub(own) / rayon::current_num_threads() as u32
}

/// How long this machine's cores have been idle, all together. Where that is not known, they count as free.
pub fn idle() -> Duration {
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let hundredths = stat.split_whitespace().nth(4).and_then(|idle| idle.parse::<u64>().ok());
    let unknown =
        || Duration::from_millis(kestrel_net::unix_ms()) * rayon::current_num_threads() as u32 * 2;
    hundredths.map_or_else(unknown, |idle| Duration::from_millis(10 * idle))
}
