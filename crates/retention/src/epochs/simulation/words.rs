//! What an operator says about the lease. It is always true, and hosts that it does not cover run on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kestrel_protocol::Role;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    Shared,
    bucket::Bucket,
    hosts::{Power, SIDES},
    mount::Link,
    world::World,
};
use crate::epochs::{
    Timeline,
    lease::{
        Extension, Side, Words,
        takeover::{self, Hindrance},
    },
};

/// What has really happened to one history's group, by the real time.
#[derive(Default)]
pub struct Life {
    pub has_served: bool,
    /// For how long its majority has not been running.
    pub still_ms: u64,
    pub paused_until_ms: u64,
    /// The latest start of a look that found its grant.
    pub renewed_ms: u64,
}

#[derive(Default)]
pub struct Leases {
    /// Otherwise the groups have no hosts, and acknowledge as those of release 0.5.0 do.
    pub are_on: bool,
    pub never_end: bool,
    /// No host will find a bare folder again.
    pub are_mounts_mended: bool,
    pub real_ms: u64,
    pub gone: Option<Side>,
    /// What every host finds at that store's address, if it was emptied and did not just vanish.
    pub emptied: Option<Bucket>,
    /// The deployment's `extension.json`.
    pub extensions_over_ms: u64,
    /// Every other history of these groups is kept off until these have their lease.
    pub awaited: Vec<Timeline>,
    /// These never run again.
    pub scrapped: BTreeSet<Timeline>,
    /// The histories that the operator has begun or confirmed, in that order.
    pub chosen: Vec<Timeline>,
    pub lives: BTreeMap<Timeline, Life>,
    /// Those that have had a lease, in the order of their latest.
    granted: Vec<Timeline>,
}

impl World {
    pub fn may_run(&self, timeline: Timeline) -> bool {
        let is_before = |it: &Timeline| it.role == timeline.role && *it != timeline;
        !self.leases.scrapped.contains(&timeline) && !self.leases.awaited.iter().any(is_before)
    }

    pub fn note_granted(&mut self, timeline: Timeline, began_ms: u64) {
        let life = self.leases.lives.entry(timeline).or_default();
        life.renewed_ms = life.renewed_ms.max(began_ms);
        self.leases.awaited.retain(|it| *it != timeline);
        if !self.leases.granted.contains(&timeline) {
            self.leases.granted.push(timeline);
        }
    }

    fn power_off(&mut self) {
        for at in 0..self.hosts.len() {
            if !self.may_run(self.hosts[at].timeline) {
                self.hosts[at].power = Power::Off;
            }
        }
    }

    fn keep_off_all_but(&mut self, timeline: Timeline) {
        self.stop_awaiting(timeline.role, Some(timeline));
        self.leases.awaited.push(timeline);
        self.power_off();
    }

    /// The operator gives up the history for which the others were kept off.
    pub fn stop_awaiting(&mut self, role: Role, unless: Option<Timeline>) {
        let Leases { awaited, scrapped, .. } = &mut self.leases;
        scrapped
            .extend(awaited.extract_if(.., |it| it.role == role).filter(|it| Some(*it) != unless));
        self.power_off();
    }

    pub fn lose_a_store(&mut self) {
        let side = SIDES[self.rng.random_range(0..2)];
        if let Some(store) = self.real_store(side).filter(|_| self.second.is_some())
            && self.leases.gone.is_none()
        {
            store.0.lock().failure_rate = 1.0;
            self.leases.gone = Some(side);
            let is_emptied =
                self.rng.random() && store.has_id() && self.archive.bucket.names_a_second();
            self.leases.emptied = is_emptied.then(|| Bucket::new(StdRng::from_rng(&mut self.rng)));
            self.note(
                if is_emptied { "had a store emptied" } else { "lost a store for good" },
                side,
            );
        }
    }

    /// `replica confirm-epoch --for`, which says that no other hosts run the chain. Those that it has
    /// taken over from may be running all the same.
    pub fn extend(&mut self, timeline: Timeline) {
        let is_rival = |it: &&Timeline| it.role == timeline.role;
        let Leases { chosen, granted, scrapped, .. } = &mut self.leases;
        if chosen.iter().rfind(is_rival) != Some(&timeline) || scrapped.contains(&timeline) {
            return;
        }
        let is_chosen_once =
            |it: &Timeline| chosen.iter().filter(|other| *other == it).count() == 1;
        if granted.iter().rfind(is_rival) == Some(&timeline) && is_chosen_once(&timeline) {
            let may_claim = |it: &&Timeline| !(granted.contains(it) && is_chosen_once(it));
            scrapped.extend(chosen.iter().filter(is_rival).filter(may_claim));
            self.power_off();
        } else {
            self.keep_off_all_but(timeline);
            let others = self.leases.chosen.iter().filter(is_rival).filter(|it| **it != timeline);
            self.leases.scrapped.extend(Vec::from_iter(others.copied()));
        }
        let length = Duration::from_secs(self.rng.random_range(20..90));
        let over_ms = Extension::new(self.leases.real_ms, length).over_unix_ms();
        self.leases.extensions_over_ms = self.leases.extensions_over_ms.max(over_ms);
        // The others may borrow it.
        let is_told =
            |it: &&mut super::hosts::Host| it.timeline == timeline && it.power == Power::On;
        if let Some(host) = self.hosts.iter_mut().find(is_told) {
            let given = Extension::new(host.clock.unix_ms, length);
            host.holding.borrow(host.clock, given.left(host.clock));
            self.note("extended", (timeline.to_string(), length));
        }
    }
}

/// What a restore or a forced recovery does about the lease. With `is_confirmed`, it is
/// `replica confirm-epoch`. `None` means that it is refused.
pub async fn choose(world: &Shared, begins: &[Timeline], is_confirmed: bool) -> Option<()> {
    let draw = |world: &mut World| {
        let gone = world.leases.gone.filter(|_| world.rng.random_bool(0.7));
        Words { old_hosts_off: world.rng.random_bool(0.2), gone }
    };
    if !world.borrow().leases.are_on {
        return Some(());
    }
    let words = draw(&mut world.borrow_mut());
    say(world, begins, words, is_confirmed).await
}

pub async fn say(
    world: &Shared,
    begins: &[Timeline],
    words: Words,
    is_confirmed: bool,
) -> Option<()> {
    let prepare = |world: &mut World| {
        if !words.old_hosts_off && world.leases.real_ms < world.leases.extensions_over_ms {
            world.note("heeded an extension", ());
            return None;
        }
        for timeline in begins {
            world.note("chose", (timeline.to_string(), words, is_confirmed));
            world.leases.chosen.push(*timeline);
            if words.old_hosts_off {
                world.keep_off_all_but(*timeline);
            }
        }
        Some(Vec::from_iter(SIDES.into_iter().filter_map(|it| Some((it, world.real_store(it)?)))))
    };
    let stores = prepare(&mut world.borrow_mut())?;
    for timeline in begins.iter().filter(|_| is_confirmed || words != Words::default()) {
        let stores = stores.iter().map(|(side, store)| (*side, store));
        let own = world.borrow().claimant_of(*timeline);
        // The replicas may have taken another place for the second store, and that may be in use.
        let elsewhere = (!world.borrow().leases.are_mounts_mended).then_some(Side::Second);
        takeover::confirm(stores, own, words, elsewhere.as_slice()).await.ok()?;
        let outcome = match words {
            Words { old_hosts_off: true, .. } => "said that the old hosts are off",
            Words { gone: Some(_), .. } => "named a store as gone",
            _ => "confirmed",
        };
        world.borrow_mut().note(outcome, ());
    }
    Some(())
}

/// `replica confirm-epoch` with no flag, as it reaches the stores through one replica's own mounts.
pub async fn confirm_at(world: Shared, host: usize) {
    let prepare = |world: &mut World| {
        let (own, stores) = (world.claimant(host), world.stores_of(host));
        let finds = |side: &Side| {
            let mut both = [host, host ^ 1].into_iter().filter_map(|it| world.store_of(it, *side));
            both.any(|it| it.link() == Link::Real && it.real.is_some_and(|it| it.has_id()))
        };
        let found = Vec::from_iter(SIDES.into_iter().filter(finds));
        // A chain that has served is told to use an empty place only if that is its new store.
        let is_true = own.is_new && !own.is_extended
            || found.len() == stores.len() && found.first() == Some(&Side::First);
        let is_refused = world.leases.real_ms < world.leases.extensions_over_ms;
        (is_true && !is_refused).then(|| {
            world.note("chose at a replica", (host, &found));
            world.leases.chosen.push(own.holder.timeline);
            (own, stores, found)
        })
    };
    let Some((own, stores, found)) = prepare(&mut world.borrow_mut()) else { return };
    let stores = stores.iter().map(|(side, store)| (*side, store));
    let outcome = match takeover::confirm(stores, own, Words::default(), &found).await {
        Err(Hindrance::NothingToWaitOut) => "was asked for --old-hosts-off",
        Err(Hindrance::Empty(_)) => "spared an empty place",
        _ => return,
    };
    world.borrow_mut().note(outcome, host);
}
