//! A seeded search over the two groups together: one elects, stops and loses the archive, while the
//! other stops and starts. A restore judges its loss by the word in the first group's newest piece.

use std::{cell::Cell, future::ready, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::Listener;
use crate::{PIECE_INTERVAL, RESTORE_LOSS};

const SEEDS: u64 = 300;
const TERMS: usize = 12;
const LOSS_MS: u64 = RESTORE_LOSS.as_millis() as u64;

/// A word is the time at which the other group answered.
#[derive(Clone, Copy)]
struct Piece {
    word: Option<u64>,
    stored_ms: u64,
}

/// Returns how many pieces had a word that only an earlier leader had heard.
async fn run(seed: u64) -> usize {
    let (mut rng, began) = (StdRng::seed_from_u64(seed), Instant::now());
    let now_ms = || began.elapsed().as_millis() as u64;
    let (other_runs, heard_ms) = (Cell::new(true), Cell::new(0));
    let (mut newest, mut has_archive, mut inherited) = (None::<Piece>, true, 0);
    // The other group may have started and stopped at any time at which nobody listened.
    let mut unwatched_until_ms = 0;
    for _ in 0..TERMS {
        let (listener, elected_ms) = (Listener::default(), now_ms());
        let archived = newest.filter(|_| has_archive).and_then(|it| Some((it.word?, it.stored_ms)));
        let is_unbroken = archived.is_some_and(|(_, stored_ms)| elected_ms - stored_ms <= LOSS_MS);
        let ask = || ready(other_runs.get().then(now_ms).inspect(|it| heard_ms.set(*it)));
        let lead = async {
            for _ in 0..rng.random_range(0..20) {
                sleep(PIECE_INTERVAL).await;
                other_runs.set(other_runs.get() ^ rng.random_bool(0.1));
                has_archive ^= rng.random_bool(0.1);
                let word = listener.last_word();
                match word {
                    Some(word) => assert!(
                        heard_ms.get() <= word + LOSS_MS && unwatched_until_ms <= word,
                        "seed {seed}: a word hides a loss"
                    ),
                    None => assert!(!is_unbroken, "seed {seed}: an election has lost the word"),
                }
                inherited += usize::from(word.is_some_and(|it| it < elected_ms));
                if has_archive {
                    newest = Some(Piece { word, stored_ms: now_ms() });
                }
            }
        };
        tokio::select! {
            biased;
            () = listener.listen(elected_ms, ready(Ok(archived)), ask) => unreachable!(),
            () = lead => {}
        }
        let gap_ms = rng.random_range(0..2 * LOSS_MS);
        sleep(Duration::from_millis(gap_ms)).await;
        if gap_ms > LOSS_MS {
            unwatched_until_ms = now_ms();
        }
    }
    inherited
}

#[tokio::test(start_paused = true)]
async fn every_seed_keeps_what_a_group_has_heard_of_the_other() {
    let mut inherited = 0;
    for seed in 0..SEEDS {
        inherited += run(seed).await;
    }
    assert!(inherited > 0, "no seed has an election while the other group is down");
}
