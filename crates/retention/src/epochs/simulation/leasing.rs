//! The same search, in which groups serve only under their leases.

use std::{
    collections::BTreeMap,
    task::{Context, Waker},
};

use futures::FutureExt;
use kestrel_protocol::Role;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    Actor, Run, Shared, Task, assert_reached,
    bucket::Bucket,
    commands,
    hosts::{self, LENGTHS_S, Power, SIDES},
    mount::Link,
    seeds, words,
    world::World,
};
use crate::epochs::lease::{Side, Words};

const STEPS: usize = 3000;
const TASKS_PER_HOST: usize = 2;

impl Run {
    fn leasing(seed: u64, never_end: bool) -> Self {
        let mut world = World::new(seed);
        (world.leases.are_on, world.leases.never_end) = (true, never_end);
        let mut run = Self::of(world);
        run.finish(commands::genesis(run.world.clone()));
        let mut world = run.world.borrow_mut();
        let second = Bucket::new(StdRng::from_rng(&mut world.rng));
        second.0.lock().failure_rate = commands::FAILURE_RATE;
        world.second = Some(second).filter(|_| world.rng.random_bool(0.7));
        drop(world);
        for _ in 0..STEPS {
            run.step_with_leases();
            run.world.borrow_mut().check_leases();
        }
        run
    }

    fn step_with_leases(&mut self) {
        let (world, count) = (self.world.clone(), self.world.borrow().hosts.len());
        // Most of what happens is to the newest hosts.
        let host = count - 1 - self.below(count).min(self.below(count));
        let timeline = world.borrow().hosts[host].timeline;
        match self.below(1000) {
            0..80 => self.step(),
            80..130 => self.start_on(host, hosts::renew(world, host, SIDES[self.below(2)])),
            130..165 => self.start_on(host, hosts::take_over(world, host).map(drop)),
            165..180 => self.start_on(host, hosts::borrow(world, host, host ^ 1)),
            180..195 => world.borrow_mut().upset_host(host),
            195..235 => {
                let ms = self.below(3000) as u64;
                world.borrow_mut().pass_time(ms);
            }
            235..237 => world.borrow_mut().extend(timeline),
            237 => {
                let work = async move { _ = words::choose(&world, &[timeline], true).await };
                self.tasks.push(Task { actor: Actor::Operator, work: work.boxed_local() });
            }
            238 => world.borrow_mut().stop_awaiting(timeline.role, None),
            239 if self.below(10) == 0 => world.borrow_mut().lose_a_store(),
            240..255 => {
                let mut race = hosts::race(world, host).boxed_local();
                while race.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending() {}
            }
            255..258 => self.start_on(host, words::confirm_at(world, host)),
            _ if self.tasks.is_empty() => {}
            _ => self.advance(self.below(self.tasks.len())),
        }
    }

    fn start_on(&mut self, host: usize, work: impl Future<Output = ()> + 'static) {
        let hosts::Host { process, power, .. } = self.world.borrow().hosts[host];
        let actor = Actor::Host { host, process };
        if power == Power::On
            && self.tasks.iter().filter(|it| it.actor == actor).count() < TASKS_PER_HOST
        {
            self.tasks.push(Task { actor, work: work.boxed_local() });
        }
    }
}

/// A chain's first second store is whichever place a replica finds first. No other bare folder may
/// become a store, and none beside a real second store.
fn is_second_store_bare(world: &World) -> bool {
    let taken =
        |side: Side| world.hosts.iter().filter(|it| it.mounts[side as usize].bare.has_id()).count();
    assert_eq!(taken(Side::First), 0, "a bare folder has become the first store");
    assert!(world.leases.emptied.iter().all(|it| !it.has_id()), "an emptied store has an ID again");
    let seconds = taken(Side::Second) + world.second.iter().filter(|it| it.has_id()).count();
    assert!(seconds <= 1, "a bare folder has become a second store beside another");
    taken(Side::Second) == 1
}

/// Once the faults stop, the history that the operator confirms gets the lease, and keeps it.
async fn choose_a_chain(world: Shared) {
    let heal = |world: &mut World| {
        world.leases.are_mounts_mended = true;
        [Role::Log, Role::Ledger].into_iter().for_each(|role| world.stop_awaiting(role, None));
        for store in SIDES.into_iter().filter_map(|it| world.real_store(it)) {
            store.0.lock().failure_rate = 0.0;
            store.deliver_late();
        }
        for at in 0..world.hosts.len() {
            let may_run = world.may_run(world.hosts[at].timeline);
            let host = &mut world.hosts[at];
            host.mounts.iter().for_each(|it| it.set(Link::Real));
            host.knows_second = true;
            if may_run && host.power != Power::On {
                host.boot(&mut world.rng);
            }
        }
        world
            .pass_time(world.leases.extensions_over_ms.saturating_sub(world.leases.real_ms) + 1000);
    };
    heal(&mut world.borrow_mut());
    let mut running = Vec::from_iter(0..world.borrow().hosts.len());
    running.retain(|it| world.borrow().hosts[*it].power == Power::On);
    let round = async |running: &[usize]| {
        world.borrow_mut().pass_time(LENGTHS_S[0] * 1000);
        for &host in running {
            hosts::take_over(world.clone(), host).await;
            for side in SIDES {
                hosts::renew(world.clone(), host, side).await;
            }
            world.borrow_mut().check_leases();
        }
    };
    round(&running).await;
    let is_second_bare = is_second_store_bare(&world.borrow());
    let is_unnamed =
        |it: &&usize| !world.borrow().named.contains(&world.borrow().hosts[**it].timeline);
    let Some(&host) = running.iter().rfind(is_unnamed) else { return };
    let timeline = world.borrow().hosts[host].timeline;
    let needed = |world: &World| {
        let gone = world.leases.gone.or(is_second_bare.then_some(Side::Second));
        // With no lease to wait out, a new history needs the word about the old hosts.
        let stores = SIDES.into_iter().filter_map(|it| world.real_store(it));
        let mut stores = stores.filter(Bucket::has_id);
        Words { old_hosts_off: !stores.any(|it| it.has_lease(timeline.role)), gone }
    };
    let words = needed(&world.borrow());
    if words::say(&world, &[timeline], words, true).await.is_some() {
        running.retain(|it| world.borrow().hosts[*it].power == Power::On);
        for rounds in 0..8 {
            round(&running).await;
            assert!(rounds < 5 || world.borrow().hosts[host].serves(), "no way out: host {host}");
        }
        world.borrow_mut().note("served in the end", ());
    }
}

#[test]
fn every_seed_keeps_two_chains_from_serving_at_once() {
    let mut counts = BTreeMap::new();
    for seed in seeds() {
        let mut run = Run::leasing(seed, false);
        run.finish(choose_a_chain(run.world.clone()));
        run.add_outcomes_to(&mut counts);
    }
    assert_reached(
        &counts,
        &[
            "renewed",
            "renewed from the second store",
            "borrowed",
            "waited out a lease",
            "could not claim both stores",
            "was not named",
            "left an empty store alone",
            "had a store hang",
            "found a store empty",
            "had a store emptied",
            "was asked for --old-hosts-off",
            "spared an empty place",
            "raced",
            "was paused",
            "was suspended",
            "extended",
            "heeded an extension",
            "said that the old hosts are off",
            "named a store as gone",
            "served in the end",
        ],
    );
}

#[test]
#[should_panic(expected = "two chains serve at once")]
fn the_search_catches_the_removal_of_the_lease() {
    (0..100).for_each(|seed| drop(Run::leasing(seed, true)));
}
