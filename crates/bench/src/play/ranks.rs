//! A Zipf draw among only those ranks that can take a leg.
//!
//! Drawing again until a rank is usable would be simpler, but under a steep exponent the hot ranks
//! are just the ones that run dry. A tree of sums is exact at any exponent.

use std::{cmp::Reverse, collections::BinaryHeap};

use rand::Rng;

use crate::history::AllocationId;

#[derive(Default)]
pub struct Ranks {
    exponent: f64,
    holders: Vec<AllocationId>,
    vacant: BinaryHeap<Reverse<u32>>,
    /// Node `n` is the sum of nodes `2n` and `2n + 1`. The second half is each rank's weight, or 0.
    sums: Vec<f64>,
}

impl Ranks {
    /// Gives `allocation` the first vacant rank, or a new last one. It starts unusable.
    pub fn assign(&mut self, allocation: AllocationId) -> u32 {
        if let Some(Reverse(rank)) = self.vacant.pop() {
            self.holders[rank as usize] = allocation;
            return rank;
        }
        self.holders.push(allocation);
        if self.holders.len() > self.leaves() {
            self.rebuild();
        }
        self.holders.len() as u32 - 1
    }

    pub fn vacate(&mut self, rank: u32) {
        self.set_usable(rank, false);
        self.vacant.push(Reverse(rank));
    }

    pub fn set_usable(&mut self, rank: u32, usable: bool) {
        let mut node = self.leaves() + rank as usize;
        if usable == (self.sums[node] > 0.0) {
            return;
        }
        self.sums[node] = if usable { self.weight(rank as usize) } else { 0.0 };
        while node > 1 {
            node /= 2;
            self.sums[node] = self.sums[2 * node] + self.sums[2 * node + 1];
        }
    }

    pub fn set_exponent(&mut self, exponent: f64) {
        if std::mem::replace(&mut self.exponent, exponent) != exponent {
            self.rebuild();
        }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Option<AllocationId> {
        let mut target = rng.random::<f64>() * self.sums.get(1).filter(|&&total| total > 0.0)?;
        let mut node = 1;
        while node < self.leaves() {
            node *= 2;
            if target >= self.sums[node] && self.sums[node + 1] > 0.0 {
                target -= self.sums[node];
                node += 1;
            }
        }
        Some(self.holders[node - self.leaves()])
    }

    fn leaves(&self) -> usize {
        self.sums.len() / 2
    }

    fn weight(&self, rank: usize) -> f64 {
        ((rank + 1) as f64).powf(-self.exponent).max(f64::MIN_POSITIVE)
    }

    fn rebuild(&mut self) {
        let leaves = self.holders.len().next_power_of_two();
        let mut sums = vec![0.0; 2 * leaves];
        for (rank, &old) in self.sums[self.leaves()..].iter().enumerate() {
            if old > 0.0 {
                sums[leaves + rank] = self.weight(rank);
            }
        }
        for node in (1..leaves).rev() {
            sums[node] = sums[2 * node] + sums[2 * node + 1];
        }
        self.sums = sums;
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn draws_follow_the_exponent_among_usable_ranks() {
        let (mut ranks, mut rng) = (Ranks::default(), SmallRng::seed_from_u64(1));
        assert_eq!(ranks.draw(&mut rng), None);
        for allocation in 0..5 {
            let rank = ranks.assign(allocation);
            ranks.set_usable(rank, allocation % 2 == 1);
        }
        ranks.set_exponent(1.0);
        let mut counts = [0_u32; 5];
        (0..30_000).for_each(|_| counts[ranks.draw(&mut rng).unwrap() as usize] += 1);
        assert_eq!((counts[0], counts[2], counts[4]), (0, 0, 0));
        assert!(counts[1].abs_diff(20_000) < 400, "{counts:?}");

        ranks.vacate(3);
        ranks.vacate(1);
        assert_eq!(ranks.draw(&mut rng), None);
        assert_eq!([7, 8, 9].map(|allocation| ranks.assign(allocation)), [1, 3, 5]);
    }
}
