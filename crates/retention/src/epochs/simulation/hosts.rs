//! Replicas that renew, borrow and take over leases, by clocks that differ and through links that fail.

use std::time::Duration;

use futures::future::OptionFuture;
use kestrel_raft::Moment;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::{
    Shared,
    bucket::{Bucket, pause},
    mount::{Link, Mount},
    world::World,
};
use crate::epochs::{
    Timeline,
    lease::{
        Claimant, LONGEST_PAUSE, Side,
        holding::{Holding, look},
        takeover::{Hindrance, Takeover},
    },
};

pub const SIDES: [Side; 2] = [Side::First, Side::Second];
pub const LENGTHS_S: [u64; 3] = [10, 10, 30];
/// In 11 ms of real time, the slowest clock counts 10 and the fastest 11.
const TICK_MS: u64 = 11;
/// A running replica watches for a pause at least this often.
const WATCH_TICKS: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    On,
    Off,
    /// A stopped process, or a suspended machine. Both clocks count the time.
    Frozen,
    /// A virtual machine, which sees the pause only on its wall clock.
    Paused,
}

pub struct Host {
    pub timeline: Timeline,
    /// Each group has two hosts. The first stands for a majority, so the other is out of touch without it.
    is_majority: bool,
    pub power: Power,
    /// It rises with each start, which ends the work of the last.
    pub process: u64,
    pub mounts: [Mount; 2],
    /// Its config may be from before the second store was added.
    pub knows_second: bool,
    pub clock: Moment,
    pub holding: Holding,
    is_slow: bool,
    is_virtual: bool,
    length: Duration,
    takeover: Takeover,
}

impl Host {
    pub fn new(timeline: Timeline, is_majority: bool, rng: &mut StdRng) -> Self {
        let mut host = Self {
            timeline,
            is_majority,
            power: Power::On,
            process: 0,
            mounts: SIDES.map(|_| Mount::new(Bucket::new(StdRng::from_rng(rng)))),
            knows_second: rng.random_bool(0.85),
            clock: Moment { uptime_ms: rng.random_range(0..1 << 30), unix_ms: 1 << 30 },
            holding: Holding::new(timeline.lineage, Duration::ZERO, Moment::default()),
            is_slow: rng.random(),
            is_virtual: rng.random(),
            length: Duration::ZERO,
            takeover: Takeover::default(),
        };
        host.boot(rng);
        host
    }

    /// Its operator may have changed the setting.
    pub fn boot(&mut self, rng: &mut StdRng) {
        self.length = Duration::from_secs(*LENGTHS_S.iter().choose(rng).unwrap());
        self.holding = Holding::new(self.timeline.lineage, self.length, self.clock);
        (self.power, self.process, self.takeover) =
            (Power::On, self.process + 1, Takeover::default());
    }

    pub fn pass(&mut self, ticks: u64) {
        let ms = ticks * (TICK_MS - u64::from(self.is_slow));
        self.clock.unix_ms += ms;
        self.clock.uptime_ms += if self.power == Power::Paused { 0 } else { ms };
    }

    pub fn serves(&self) -> bool {
        self.power == Power::On && self.holding.end(self.clock).is_some()
    }
}

impl World {
    pub fn pass_time(&mut self, ms: u64) {
        let mut ticks_left = ms / TICK_MS;
        while ticks_left > 0 {
            let ticks = ticks_left.min(WATCH_TICKS);
            ticks_left -= ticks;
            (0..self.hosts.len()).for_each(|at| self.watch_for_pause(at));
            self.leases.real_ms += ticks * TICK_MS;
            // A lease whose clock stands still never ends, which is to have none.
            for host in self.hosts.iter_mut().filter(|it| !self.leases.never_end || !it.serves()) {
                host.pass(ticks);
            }
            for host in self.hosts.iter().filter(|it| it.is_majority) {
                let life = self.leases.lives.entry(host.timeline).or_default();
                life.still_ms =
                    if host.power == Power::On { 0 } else { life.still_ms + ticks * TICK_MS };
                if life.still_ms > surely_a_pause_ms() {
                    life.paused_until_ms = self.leases.real_ms;
                }
            }
        }
    }

    fn is_in_touch(&self, at: usize) -> bool {
        self.hosts[at & !1].power == Power::On
    }

    fn watch_for_pause(&mut self, at: usize) {
        let is_in_touch = self.is_in_touch(at);
        if let Host { power: Power::On, holding, clock, .. } = &mut self.hosts[at] {
            holding.watch_for_pause(*clock, is_in_touch);
        }
    }

    pub fn claimant(&self, at: usize) -> Claimant {
        let Host { timeline, holding, clock, .. } = &self.hosts[at];
        let is_extended = !holding.left(*clock).extension.is_zero();
        Claimant { is_extended, ..self.claimant_of(*timeline) }
    }

    pub fn claimant_of(&self, timeline: Timeline) -> Claimant {
        let has_served = self.leases.lives.get(&timeline).is_some_and(|it| it.has_served);
        let is_new = timeline.lineage.forced_s > 0 && !has_served;
        Claimant { holder: timeline.into(), is_new, is_extended: false }
    }

    pub fn real_store(&self, side: Side) -> Option<Bucket> {
        let store =
            if side == Side::First { Some(&self.archive.bucket) } else { self.second.as_ref() };
        store.filter(|_| self.leases.gone != Some(side)).cloned()
    }

    pub fn store_of(&self, host: usize, side: Side) -> Option<Mount> {
        let Host { mounts, knows_second, .. } = &self.hosts[host];
        let mut mount = mounts[side as usize].clone();
        mount.real = self.real_store(side).or_else(|| self.leases.emptied.clone());
        (side == Side::First || *knows_second && self.second.is_some()).then_some(mount)
    }

    pub fn stores_of(&self, host: usize) -> Vec<(Side, Mount)> {
        Vec::from_iter(SIDES.into_iter().filter_map(|it| Some((it, self.store_of(host, it)?))))
    }

    pub fn upset_host(&mut self, at: usize) {
        let (may_run, side) = (self.may_run(self.hosts[at].timeline), self.rng.random_range(0..2));
        let Self { hosts, rng, .. } = self;
        let host = &mut hosts[at];
        let upset = match (rng.random_range(0..17), host.power) {
            (0..9, Power::Frozen | Power::Paused) => {
                host.power = Power::On;
                "woke"
            }
            (0..9, Power::Off) | (0, Power::On) if may_run => {
                host.boot(rng);
                "started"
            }
            (1, Power::On) => {
                host.power = if host.is_virtual { Power::Paused } else { Power::Frozen };
                if host.is_virtual { "was paused" } else { "was suspended" }
            }
            (2, _) => {
                // A pause that neither clock shows is beyond any lease.
                let step_ms = rng.random_range(0..20_000);
                match host.is_virtual || rng.random() {
                    true => host.clock.unix_ms += step_ms,
                    false => host.clock.unix_ms -= step_ms,
                }
                "had its wall clock stepped"
            }
            (3 | 4, _) => {
                host.mounts[side].set(Link::Away);
                "lost a store"
            }
            (5, _) => {
                host.mounts[side].set_after(rng.random_range(0..10), Link::Hung);
                "had a store hang"
            }
            (6..9, _) => {
                host.mounts[side].set_after(rng.random_range(0..10), Link::Bare);
                "found a store empty"
            }
            (9, _) => {
                host.mounts[side].set_after(rng.random_range(0..10), Link::Real);
                "regained a store"
            }
            _ => {
                host.mounts[side].set(Link::Real);
                "regained a store"
            }
        };
        self.note(upset, (at, side));
    }

    /// The promises of the lease.
    pub fn check_leases(&mut self) {
        self.check_one_chain();
        for (at, host) in self.hosts.iter().enumerate() {
            let life = self.leases.lives.entry(host.timeline).or_default();
            if host.serves() && self.hosts[at & !1].power == Power::On {
                life.has_served = true;
                // A replica that has stayed awake may have renewed shortly before the others woke.
                let is_renewed = life.renewed_ms + surely_a_pause_ms() >= life.paused_until_ms;
                let is_extended = !host.holding.left(host.clock).extension.is_zero();
                assert!(is_renewed || is_extended, "host {at} serves after a pause, unrenewed");
            }
        }
    }

    fn check_one_chain(&self) {
        let serving = Vec::from_iter(self.hosts.iter().enumerate().filter(|(_, it)| it.serves()));
        for ((a, one), (b, other)) in
            serving.iter().flat_map(|a| serving.iter().map(move |b| (a, b)))
        {
            let (one, other) = (one.timeline, other.timeline);
            assert!(
                one.role != other.role || one == other,
                "two chains serve at once: {one} on host {a}, and {other} on host {b}"
            );
        }
    }
}

/// By the slowest clock, and with the time between two watches.
fn surely_a_pause_ms() -> u64 {
    LONGEST_PAUSE.as_millis() as u64 * TICK_MS / 10 + 2 * WATCH_TICKS * TICK_MS
}

pub async fn renew(world: Shared, host: usize, side: Side) {
    let store = world.borrow().store_of(host, side);
    let Host { timeline, clock: began, .. } = world.borrow().hosts[host];
    let began_ms = world.borrow().leases.real_ms;
    let found = OptionFuture::from(store.as_ref().map(|it| look(it, timeline.into()))).await;
    let world = &mut *world.borrow_mut();
    world.watch_for_pause(host);
    let Some(Ok(finding)) = found else { return world.hosts[host].holding.miss(side) };
    if let Some(granted) = finding.granted {
        let outcome = if side == Side::First { "renewed" } else { "renewed from the second store" };
        world.note(outcome, (host, granted));
        world.note_granted(timeline, began_ms);
    }
    world.hosts[host].holding.hear(side, began, finding);
}

pub async fn borrow(world: Shared, host: usize, lender: usize) {
    let Host { timeline, clock: asked, .. } = world.borrow().hosts[host];
    pause().await;
    let is_in_touch = world.borrow().is_in_touch(lender);
    let lend = |it: &Host| {
        (it.timeline == timeline && it.power == Power::On)
            .then(|| it.holding.left(it.clock).lent(is_in_touch))
    };
    let Some(left) = lend(&world.borrow().hosts[lender]) else { return };
    pause().await;
    let world = &mut *world.borrow_mut();
    world.watch_for_pause(host);
    let served = world.hosts[host].serves();
    world.hosts[host].holding.borrow(asked, left);
    if world.hosts[host].serves() && !served {
        world.note("borrowed", (host, lender, left));
    }
}

/// Returns how long it has yet to wait, if that is all that it lacks.
pub async fn take_over(world: Shared, host: usize) -> Option<Duration> {
    let begin = |world: &World| {
        let Host { length, takeover, .. } = &world.hosts[host];
        (world.stores_of(host), world.claimant(host), *length, takeover.clone())
    };
    let (stores, own, length, mut takeover) = begin(&world.borrow());
    let stores = stores.iter().map(|(side, store)| (*side, store));
    let advanced = takeover.advance(stores, own, length, || world.borrow().hosts[host].clock).await;
    let world = &mut *world.borrow_mut();
    world.hosts[host].takeover = takeover;
    let outcome = match advanced {
        Ok(()) => "was granted",
        Err(Hindrance::Waiting(_)) => "waited out a lease",
        Err(Hindrance::StoreUnclaimed) => "could not claim both stores",
        Err(Hindrance::NotNamed) => "was not named",
        Err(Hindrance::NothingToWaitOut) => "had nothing to wait out",
        Err(Hindrance::Empty(_)) => "left an empty store alone",
        Err(Hindrance::Away(..) | Hindrance::Replaced) => return None,
        Err(Hindrance::Bidding(_) | Hindrance::Beaten) => {
            unreachable!("only a renewal finds these")
        }
    };
    world.note(outcome, (host, length));
    if let Err(Hindrance::Waiting(left)) = advanced { Some(left) } else { None }
}

/// The closest race, which single steps seldom bring about. The old hosts renew at the last moment and
/// then hear nothing, and the new one serves at the first.
pub async fn race(world: Shared, host: usize) {
    let Host { timeline, power, .. } = world.borrow().hosts[host];
    let is_old = |it: &usize| {
        let other = &world.borrow().hosts[*it];
        other.timeline.role == timeline.role && other.timeline != timeline && other.serves()
    };
    let old = Vec::from_iter((0..world.borrow().hosts.len()).filter(is_old));
    if power != Power::On || old.is_empty() {
        return;
    }
    for &at in &old {
        take_over(world.clone(), at).await;
        for side in SIDES {
            renew(world.clone(), at, side).await;
        }
    }
    let Some(left) = take_over(world.clone(), host).await else { return };
    let wait = |world: &mut World| {
        old.iter().for_each(|at| world.upset_host(*at));
        world.pass_time((left.as_millis() as u64).next_multiple_of(TICK_MS));
        for &at in &old {
            if world.hosts[at].power != Power::Off {
                world.hosts[at].power = Power::On;
            }
        }
        world.note("raced", (host, &old));
    };
    wait(&mut world.borrow_mut());
    take_over(world.clone(), host).await;
    renew(world, host, Side::First).await;
}
