//! What became of the transactions that were scheduled in each second.

use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

use super::Spread;
use crate::history::{Fate, Time, Tx};

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Second {
    pub at_s: usize,
    pub offered: usize,
    pub accepted: usize,
    /// Those of which some copy was shed, even if another was accepted.
    pub shed: usize,
    /// The sends besides the first of each.
    pub copies: usize,
    pub until_accepted: Spread,
    pub until_final: Spread,
}

/// Each transaction comes with its fate, and its wait if it was finalized. The last second takes any later ones.
pub fn by_second<'a>(
    txs: impl Iterator<Item = (&'a Tx, &'a Fate, Option<Duration>)>,
    zero: Time,
    length: Duration,
) -> Vec<Second> {
    let count = length.as_secs_f64().ceil() as usize;
    let mut seconds = vec![(Second::default(), Vec::new(), Vec::new()); count];
    for (tx, fate, wait) in txs.filter(|(tx, ..)| tx.scheduled >= zero) {
        let index = (count - 1).min((tx.scheduled - zero).as_secs() as usize);
        let (second, accepts, waits) = &mut seconds[index];
        let has_outcome = matches!(fate, Fate::Finalized { .. } | Fate::Refused { .. });
        second.offered += 1;
        second.accepted += usize::from(has_outcome || tx.accepted_at().is_some());
        second.shed += usize::from(tx.times_shed > 0);
        second.copies += usize::from(tx.copies);
        accepts.extend(tx.accepted_at().filter(|at| *at < Time::MAX).map(|at| at - tx.scheduled));
        waits.extend(wait);
    }
    let seconds = seconds.into_par_iter().enumerate().map(|(at_s, (second, accepts, waits))| {
        let [until_accepted, until_final] = [accepts, waits].map(Spread::from_iter);
        Second { at_s, until_accepted, until_final, ..second }
    });
    seconds.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::{BUSY, NATIVE, at, honest};

    #[test]
    fn a_send_counts_in_the_second_for_which_it_was_scheduled() {
        let mut history = honest();
        history.txs[NATIVE as usize].copies = 2;
        let busy = &mut history.txs[BUSY as usize];
        (busy.scheduled, busy.times_shed) = (at(1_500), 3);
        let fates = history.fates();
        let txs = history.txs.iter().zip(&fates).map(|(tx, fate)| (tx, fate, None));
        let seconds = by_second(txs, at(0), Duration::from_secs(2));
        let counts = seconds.iter().map(|it| [it.offered, it.accepted, it.shed, it.copies]);
        assert_eq!(Vec::from_iter(counts), [[6, 6, 0, 2], [1, 0, 1, 0]]);
        assert_eq!(seconds[0].until_accepted.p99_s, 0.005);
    }
}
