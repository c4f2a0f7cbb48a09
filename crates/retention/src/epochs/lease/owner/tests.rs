use std::cell::Cell;

use futures::future::join_all;
use kestrel_archive::{
    Archive,
    testing::{Fault, Memory},
};
use kestrel_raft::Identity;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::*;
use crate::{Lineage, epochs::give_id};

const WAIT: Duration = Duration::from_secs(25);

struct Cluster {
    store: Archive,
    of: Timeline,
    tokens: Tokens,
    stake: Stake,
    began: Instant,
}

impl Cluster {
    async fn first(memory: &Memory) -> Self {
        let [of, _] = Timeline::both(Lineage { identity: Identity::random(), forced_s: 0 });
        let (store, tokens) = (memory.archive("epochs"), Tokens::new(0, Vec::new()));
        give_id(&store).await.unwrap();
        Self { store, of, tokens, stake: Stake::default(), began: Instant::now() }
    }

    fn copy(&self, token: u64) -> Self {
        let (store, tokens) = (self.store.clone(), Tokens::new(token, Vec::new()));
        Self { store, tokens, stake: Stake::default(), ..*self }
    }

    async fn try_look(&mut self, may_write: bool) -> Result<Standing, Error> {
        let bidder = Bidder { of: self.of, tokens: &self.tokens, may_write, wait: WAIT };
        let clock = || self.began.elapsed().as_millis() as u64;
        bidder.settle(&self.store, &mut self.stake, clock).await
    }

    async fn look(&mut self) -> Standing {
        self.try_look(true).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_the_lease_only_from_an_owner_that_has_stayed_silent() {
    let mut owner = Cluster::first(&Memory::default()).await;
    assert_eq!(owner.look().await, Standing::Own(0));
    let mut copy = owner.copy(1);
    assert_eq!(copy.look().await, Standing::Bidding(WAIT));
    assert_eq!(admits(&owner.store, owner.of, &[0]).await, Ok(false));
    assert_eq!(owner.try_look(false).await, Ok(Standing::Unsettled));
    assert_eq!(owner.look().await, Standing::Own(0));
    sleep(2 * WAIT).await;
    assert_eq!(copy.look().await, Standing::Beaten);

    let mut copy = owner.copy(2);
    assert_eq!(copy.look().await, Standing::Bidding(WAIT));
    sleep(WAIT).await;
    assert_eq!((copy.look().await, owner.look().await), (Standing::Own(2), Standing::Beaten));
    for token in 0..3 {
        assert_eq!(admits(&owner.store, owner.of, &[token]).await, Ok(token == 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_lost_to_its_own_group_is_beaten_only_until_it_hears_so() {
    let mut winner = Cluster::first(&Memory::default()).await;
    winner.look().await;
    let mut fellow = winner.copy(1);
    fellow.look().await;
    winner.look().await;
    assert_eq!(fellow.look().await, Standing::Beaten);
    fellow.tokens.hear("winner", winner.tokens.own());
    assert_eq!(fellow.look().await, Standing::Own(0));
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_object_is_damaged_bids_again() {
    let memory = Memory::default();
    let mut owner = Cluster::first(&memory).await;
    owner.look().await;
    memory.objects().insert(format!("epochs/{}", name(owner.of, 1)), "damage".into());
    assert_eq!(owner.look().await, Standing::Bidding(WAIT));
    sleep(WAIT).await;
    assert_eq!(owner.look().await, Standing::Own(0));
}

/// Four copies start at any time, and pause for any time, while calls fail, wait or land late.
#[tokio::test(start_paused = true)]
async fn no_look_that_begins_after_another_copy_has_won_gives_the_lease() {
    let mut takeovers = 0;
    for seed in 0..2_000 {
        let (memory, mut random) = (Memory::default(), StdRng::seed_from_u64(seed));
        let first = Cluster::first(&memory).await;
        let draws = [0, 1, 2, 3].map(|token| (token, StdRng::from_rng(&mut random)));
        memory.set_faults(move |_, _| {
            let slow = Fault::Slow(Duration::from_millis(1 << random.random_range(0..14)));
            let faults = [Fault::Away, Fault::ReplyLost, Fault::Late];
            Some(faults.get(random.random_range(0..40)).copied().unwrap_or(slow))
        });
        // The last object that has told a copy that it is the owner, and that copy.
        let newest = Cell::new(None);
        let run = async |(token, mut random): (u64, StdRng)| {
            let (mut cluster, mut standing) = (first.copy(token), Standing::Unsettled);
            for _ in 0..12 {
                sleep(Duration::from_millis(1 << random.random_range(0..17))).await;
                let before = newest.get();
                standing = cluster.try_look(true).await.unwrap_or(standing);
                if let (Ok(Standing::Own(_)), own) = (cluster.try_look(false).await, cluster.stake)
                {
                    let is_right = |(number, owner)| own.number > number || owner == token;
                    assert!(before.is_none_or(is_right), "seed {seed}");
                    let own = Some((own.number, token));
                    newest.set(newest.get().max(own));
                }
                memory.deliver_late();
            }
            cluster
        };
        let mut clusters = join_all(draws.map(run)).await;
        memory.set_faults(|_, _| None);
        // One goes on once the faults end, with no help.
        let mut owners = 0;
        for _ in 0..3 {
            owners = 0;
            for cluster in &mut clusters {
                owners += usize::from(matches!(cluster.look().await, Standing::Own(_)));
            }
            sleep(WAIT).await;
        }
        assert_eq!(owners, 1, "seed {seed}");
        let objects = memory.objects().clone().into_iter().filter(|it| it.0.contains("owner-"));
        takeovers +=
            BTreeSet::from_iter(objects.map(|it| it.1).filter(|it| !it.is_empty())).len() - 1;
    }
    assert!(takeovers > 100, "only {takeovers} copies took over");
}
