//! Which waiting transactions are asked about next.
//!
//! Each polls as a Poisson process. Together they are one such process whose every event picks among
//! them evenly, so no transaction needs a timer.

use rand::{Rng, rngs::SmallRng};
use rand_distr::Poisson;

use crate::history::{Time, TxId};

pub struct Polling {
    /// For each waiting transaction.
    pub per_s: f64,
    /// One that has ended stays until it is picked.
    waiting: Vec<TxId>,
    drawn_to: Time,
    rng: SmallRng,
}

impl Polling {
    pub fn new(rng: SmallRng, now: Time) -> Self {
        Self { per_s: 0.0, waiting: Vec::new(), drawn_to: now, rng }
    }

    pub fn add(&mut self, tx: TxId) {
        if self.per_s > 0.0 {
            self.waiting.push(tx);
        }
    }

    /// The transactions that have polled since the last call.
    pub fn due(&mut self, now: Time, is_open: impl Fn(TxId) -> bool) -> Vec<TxId> {
        let elapsed = now - std::mem::replace(&mut self.drawn_to, now);
        let mean = self.per_s * self.waiting.len() as f64 * elapsed.as_secs_f64();
        let Ok(events) = Poisson::new(mean) else { return Vec::new() };
        let (mut due, mut ended) = (Vec::new(), Vec::new());
        let count = self.rng.sample::<f64, _>(events) as usize;
        // Before any branch depends on them, so that their cache misses overlap.
        let places = (0..count).map(|_| self.rng.random_range(0..self.waiting.len()));
        for (at, tx) in Vec::from_iter(places.map(|at| (at, self.waiting[at]))) {
            if is_open(tx) { due.push(tx) } else { ended.push(at) }
        }
        ended.sort_unstable();
        ended.dedup();
        for at in ended.into_iter().rev() {
            self.waiting.swap_remove(at);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn each_open_transaction_polls_at_its_rate_and_ended_ones_are_forgotten() {
        let mut polling = Polling::new(SmallRng::seed_from_u64(1), Time::from_ms(0));
        polling.per_s = 10.0;
        (0..100).for_each(|tx| polling.add(tx));
        let mut counts = [0; 100];
        for tick in 1..=10_000 {
            for tx in polling.due(Time::from_ms(tick * 10), |tx| tx % 2 == 0) {
                counts[tx as usize] += 1;
            }
        }
        assert!(counts.chunks(2).all(|pair| (850..1_150).contains(&pair[0]) && pair[1] == 0));
        assert_eq!(polling.waiting.len(), 50);
    }
}
