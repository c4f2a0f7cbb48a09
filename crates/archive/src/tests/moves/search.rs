//! A seeded search over moves that are interrupted, cancelled, reversed and run two at a time, while
//! nodes store and claim, and calls fail, lose their replies or land late.
//!
//! `KESTREL_MOVE_SEEDS` sets the number of seeds.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Archive, Created,
    testing::{Fault, Places},
};

const PLACES: usize = 3;
const RUN: Duration = Duration::from_secs(20);
/// Every node wants the same claim for this long.
const CLAIM_MS: u128 = 1_000;

struct World {
    seed: u64,
    places: Places,
    random: Mutex<StdRng>,
    began: Instant,
    /// What some node has been told that the archive holds.
    promised: Mutex<BTreeMap<String, Bytes>>,
    /// Each place that a restore would have taken, in turn.
    homes: Mutex<Vec<usize>>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (places, mut random) = (Places::new(PLACES, "chain"), StdRng::seed_from_u64(seed));
        for store in &places.stores {
            let mut random = StdRng::from_rng(&mut random);
            let rarity = [300, 1_000, 10_000][seed as usize % 3];
            store.set_faults(move |_, _| match random.random_range(0..rarity) {
                0 => Some(Fault::Away),
                1 => Some(Fault::ReplyLost),
                2 => Some(Fault::Late),
                other if other % 50 == 0 => Some(Fault::Slow(Duration::from_millis(500))),
                other => Some(Fault::Slow(Duration::from_millis(other % 10))),
            });
        }
        let (promised, homes) = (Mutex::default(), vec![0].into());
        Self { seed, places, random: random.into(), began: Instant::now(), promised, homes }
    }

    fn draw(&self, below: usize) -> usize {
        self.random.lock().random_range(0..below)
    }

    fn some_time(&self, below_ms: usize) -> Duration {
        Duration::from_millis(self.draw(below_ms) as u64)
    }

    /// Does `step` until the run ends. Each may be killed after any of its calls.
    async fn repeat(&self, (pause_ms, life_ms): (usize, usize), mut step: impl AsyncFnMut()) {
        while self.began.elapsed() < RUN {
            sleep(self.some_time(pause_ms)).await;
            timeout(self.some_time(life_ms), step()).await.ok();
        }
    }

    fn promise(&self, name: String, bytes: Bytes) {
        let earlier = self.promised.lock().insert(name.clone(), bytes.clone());
        assert!(earlier.is_none_or(|it| it == bytes), "seed {}: {name} had two winners", self.seed);
    }

    /// Its config may name any place that the archive has been at.
    async fn run_node(&self, id: usize) {
        let mut archive = self.places.follow(0);
        self.repeat(([300, 1_000, 6_000][id], 1_500), async || match self.draw(10) {
            0 => {
                let homes = self.homes.lock();
                archive = self.places.follow(homes[self.draw(homes.len())]);
            }
            _ => drop(self.act(id, &archive).await),
        })
        .await;
    }

    async fn act(&self, id: usize, archive: &Archive) -> Result<(), crate::Error> {
        let now_ms = self.began.elapsed().as_millis();
        let own = Bytes::from(format!("{id} at {now_ms}"));
        let claim = format!("epochs/{}", now_ms / CLAIM_MS);
        let (seed, before) = (self.seed, self.promised.lock().clone());
        match self.draw(5) {
            0 => {
                let name = format!("log/{id}-{now_ms}");
                archive.store(&name, name.clone().into()).await?;
                self.promise(name.clone(), name.into());
            }
            1 => match archive.read(&claim).await? {
                Some(winner) => self.promise(claim, winner),
                None => assert!(!before.contains_key(&claim), "seed {seed}: {claim} is absent"),
            },
            2 => {
                let listed = BTreeMap::from_iter(archive.list("log").await?);
                let mut stored = before.keys().filter_map(|name| name.strip_prefix("log/"));
                assert!(stored.all(|it| listed.contains_key(it)), "seed {seed}: a stale listing");
            }
            _ => match archive.create(&claim, own.clone()).await? {
                Created::Ours => self.promise(claim, own),
                Created::Taken(winner) => self.promise(claim, winner),
            },
        }
        Ok(())
    }

    async fn run_operator(&self) {
        self.repeat((2_000, 6_000), async || {
            let home = *self.homes.lock().last().unwrap();
            self.places.move_to(home, self.draw(PLACES)).await.ok();
        })
        .await;
    }

    /// Whether a restore would take this place. If so, it must have all that was promised.
    async fn restores_from(&self, place: usize) -> bool {
        let (before, store) = (self.promised.lock().clone(), &self.places.stores[place]);
        let is_unused = store.objects().keys().all(|key| key.contains("/probe/"));
        if is_unused || self.places.whereabouts(place).await != Ok(place) {
            return false;
        }
        for (name, bytes) in before {
            let found = store.objects().get(&format!("chain/{name}")).cloned();
            assert_eq!(found, Some(bytes), "seed {}: place {place} has lost {name}", self.seed);
        }
        self.homes.lock().push(place);
        true
    }

    /// Returns how often the archive was seen to have moved.
    async fn run(&self) -> usize {
        let restore = async || _ = self.restores_from(self.draw(PLACES)).await;
        let deliver = async || self.places.stores[self.draw(PLACES)].deliver_late();
        tokio::join!(
            join_all([0, 1, 2].map(|id| self.run_node(id))),
            join_all([(); 2].map(|()| self.run_operator())),
            self.repeat((400, 5_000), restore),
            self.repeat((2_000, 1), deliver),
        );
        self.places.stores.iter().for_each(|store| store.set_faults(|_, _| None));
        sleep(RUN).await;
        let takes = join_all((0..PLACES).map(|place| self.restores_from(place))).await;
        assert_eq!(takes.iter().filter(|it| **it).count(), 1, "seed {}: {takes:?}", self.seed);
        let mut homes = self.homes.lock().clone();
        homes.dedup();
        for start in &homes {
            let found = self.places.whereabouts(*start).await;
            assert_eq!(found.as_ref(), Ok(homes.last().unwrap()), "seed {}", self.seed);
        }
        homes.len() - 1
    }
}

#[tokio::test(start_paused = true)]
async fn no_move_loses_an_object_or_gives_a_claim_two_winners() {
    let seeds = std::env::var("KESTREL_MOVE_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut moves = 0;
    for seed in 0..seeds {
        moves += World::new(seed).run().await;
    }
    println!("{moves} moves ended in {seeds} runs");
    assert!(moves as u64 >= seeds, "the search hardly moves the archive");
}
