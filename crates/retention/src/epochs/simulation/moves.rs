//! Claims that race while the archive is moved. Unlike the rest of the search, this runs the real
//! archive's code, so that a move can come between any two of a claim's calls.

use std::time::Duration;

use futures::future::join_all;
use kestrel_archive::testing::{Fault, Places};
use kestrel_raft::Identity;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};

use crate::{
    Lineage,
    epochs::{Cause, Epoch, Timeline, confirm, read, reserve},
};

const SEEDS: u64 = 30;
const PLACES: usize = 3;
const ATTEMPTS: usize = 4;

/// Returns the epochs that this operator was told that it has won. Its config is never updated.
async fn claim(places: &Places, nonce: u64) -> Vec<Epoch> {
    let (store, mut won) = (places.follow(0).part("epochs"), Vec::new());
    for _ in 0..ATTEMPTS {
        let Ok(known) = read(&store).await else { continue };
        let number = known.last_number() + 1;
        let identity = Identity { id: Default::default(), generation: number };
        let (parents, gives_up, replaces) = Default::default();
        let epoch = Epoch {
            number,
            nonce,
            cause: Cause::Restore,
            follows: known.used().next_back().map_or(0, |last| last.number),
            begins: Timeline::both(Lineage { identity, forced_s: 0 }).into(),
            parents,
            gives_up,
            replaces,
        };
        if reserve(&store, &epoch).await.is_ok() && confirm(&store, &epoch).await.is_ok() {
            won.push(epoch);
        }
    }
    won
}

/// Returns how many moves ended. The others are killed, or fail.
async fn keep_moving(places: &Places, mut rng: StdRng) -> u64 {
    let mut ended = 0;
    for _ in 0..ATTEMPTS {
        sleep(Duration::from_millis(rng.random_range(0..200))).await;
        let (life, to) = (Duration::from_millis(rng.random_range(0..600)), ended as usize + 1);
        ended += u64::from(timeout(life, places.move_to(0, to % PLACES)).await == Ok(Ok(())));
        places.stores[rng.random_range(0..PLACES)].deliver_late();
    }
    ended
}

#[tokio::test(start_paused = true)]
async fn epochs_that_are_claimed_during_moves_form_one_line() {
    let (mut claims, mut moves) = (0, 0);
    for seed in 0..SEEDS {
        let (places, mut rng) = (Places::new(PLACES, "chain"), StdRng::seed_from_u64(seed));
        for store in &places.stores {
            let mut rng = StdRng::from_rng(&mut rng);
            store.set_faults(move |_, _| match rng.random_range(0..500) {
                0 => Some(Fault::ReplyLost),
                1 => Some(Fault::Late),
                other => Some(Fault::Slow(Duration::from_millis(other % 10))),
            });
        }
        let claiming = join_all([1, 2].map(|nonce| claim(&places, nonce)));
        let (won, ended) = tokio::join!(claiming, keep_moving(&places, rng));
        places.stores.iter().for_each(|store| store.set_faults(|_, _| None));

        let epochs = read(&places.follow(0).part("epochs")).await.unwrap();
        let (won, used) = (won.concat(), Vec::from_iter(epochs.used()));
        assert!(won.iter().all(|it| used.contains(&it)), "seed {seed}: a claim was lost");
        assert!(used.is_sorted_by(|a, b| b.follows == a.number), "seed {seed}: the epochs fork");
        (claims, moves) = (claims + won.len() as u64, moves + ended);
    }
    assert!(claims >= SEEDS && moves >= SEEDS, "only {claims} claims and {moves} moves");
}
