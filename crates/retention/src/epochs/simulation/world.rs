//! Groups that acknowledge and upload events, the faults that befall them, and what the operator
//! has really agreed to. The checks go by that, and never by what an epoch says was agreed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::{
    Shared,
    bucket::{Bucket, is_empty_object},
    hosts::{Host, Power},
    words::Leases,
};
use crate::epochs::{
    Extent, Extents, Jump, Own, Reach, Timeline,
    lease::Side,
    record::LOSS_MS,
    tenure::{Standing, Tenure},
};

/// Something that a client was told. No two have the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    pub time_ms: u64,
    pub timeline: Timeline,
}

/// One group's state, on its disks, in a backup or in the archive.
#[derive(Clone, Debug)]
pub struct Data {
    pub timeline: Timeline,
    pub events: Vec<Event>,
    pub reach: Reach,
    pub first_ms: u64,
    pub jumps: Vec<Jump>,
    pub fork: Option<(Timeline, u64)>,
}

pub struct Group {
    pub data: Data,
    pub is_up: bool,
    pub has_archive: bool,
    pub has_alarm: bool,
    tenure: Tenure,
}

/// One place's objects.
pub struct Place {
    pub bucket: Bucket,
    pub stored: BTreeMap<Timeline, Data>,
}

/// A deployment's `bootstrap.json` and `recovery.json`.
#[derive(Clone, Copy, Default)]
pub struct Files {
    pub generation: u64,
    pub epoch: u64,
    pub recovery_s: u64,
}

pub struct World {
    pub rng: StdRng,
    pub now_ms: u64,
    pub archive: Place,
    pub old_copy: Option<Place>,
    pub groups: Vec<Group>,
    /// Two for each group, if the search has leases.
    pub hosts: Vec<Host>,
    pub second: Option<Bucket>,
    pub leases: Leases,
    /// States from which a backup was taken, or that a lost replica still holds.
    pub disks: Vec<Data>,
    late_uploads: Vec<Data>,
    /// Something must remember which numbers were given. With `None` the operator's files are always
    /// old, so the archive keeps some trace of each epoch, and no command goes on without it.
    pub files: Option<Files>,
    /// The timelines that the operator has named, and those of them that a new chain has replaced.
    pub named: BTreeSet<Timeline>,
    pub abandoned: BTreeSet<Timeline>,
    pub given_up: BTreeSet<Event>,
    /// The states that restores and recoveries have gone on from.
    pub forks: Vec<Data>,
    pub trace: Vec<String>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Place {
    pub fn extents(&self) -> Extents {
        let extent = |it: &Data| (it.timeline, Extent { first_ms: it.first_ms, reach: it.reach });
        self.stored.values().map(extent).collect()
    }

    fn store(&mut self, data: Data) {
        if self.stored.get(&data.timeline).is_none_or(|it| it.reach.index < data.reach.index) {
            self.stored.insert(data.timeline, data);
        }
    }
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let bucket = Bucket::new(StdRng::from_rng(&mut rng));
        Self {
            files: rng.random_bool(0.5).then(Files::default),
            rng,
            now_ms: 1_000_000,
            archive: Place { bucket, stored: BTreeMap::new() },
            old_copy: None,
            groups: Vec::new(),
            hosts: Vec::new(),
            second: None,
            leases: Leases::default(),
            disks: Vec::new(),
            late_uploads: Vec::new(),
            named: BTreeSet::new(),
            abandoned: BTreeSet::new(),
            given_up: BTreeSet::new(),
            forks: Vec::new(),
            trace: vec![format!("seed {seed}")],
            counts: BTreeMap::new(),
        }
    }

    pub fn note(&mut self, outcome: &'static str, detail: impl std::fmt::Debug) {
        *self.counts.entry(outcome).or_default() += 1;
        self.trace.push(format!("{} {outcome}: {detail:?}", self.now_ms));
    }

    /// Banks' numbers follow from a restore's generation, and from a recovery's number within one.
    pub fn start(&mut self, data: Data, is_restore: bool) {
        let Timeline { role, lineage } = data.timeline;
        for other in self.groups.iter().map(|it| it.data.timeline).filter(|it| it.role == role) {
            let is_same = other.lineage.identity == lineage.identity
                && (is_restore || other.lineage.forced_s == lineage.forced_s);
            assert!(!is_same, "a number is given twice: by {other} and {}", data.timeline);
        }
        for _ in 0..2 * usize::from(self.leases.are_on) {
            let mut host =
                Host::new(data.timeline, self.hosts.len().is_multiple_of(2), &mut self.rng);
            if !self.may_run(data.timeline) {
                host.power = Power::Off;
            }
            self.trace.push(format!("host {} has {}", self.hosts.len(), data.timeline));
            self.hosts.push(host);
        }
        let tenure = Tenure::default();
        self.groups.push(Group { data, is_up: true, has_archive: true, has_alarm: false, tenure });
    }

    pub fn acknowledge(&mut self, group: usize) {
        self.now_ms += self.rng.random_range(1..LOSS_MS);
        if let Group { data, is_up: true, has_alarm: false, .. } = &mut self.groups[group] {
            data.events.push(Event { time_ms: self.now_ms, timeline: data.timeline });
            data.reach = Reach { index: data.reach.index + 1, time_ms: self.now_ms };
        }
    }

    pub fn upload(&mut self, group: usize) {
        if let Some(data) = self.writer(group).map(|it| it.data.clone()) {
            match self.rng.random_bool(0.1) {
                true => self.late_uploads.push(data),
                false => self.archive.store(data),
            }
        }
    }

    fn writer(&self, group: usize) -> Option<&Group> {
        Some(&self.groups[group]).filter(|it| it.is_up && it.has_archive && !it.has_alarm)
    }

    pub fn upset(&mut self, group: usize) {
        let group = &mut self.groups[group];
        match self.rng.random_range(0..9) {
            0 | 1 => group.is_up ^= true,
            2 => group.has_archive ^= true,
            // Another replica leads.
            3 => group.tenure = Tenure::default(),
            4 => self.disks.push(group.data.clone()),
            5 => self.deliver_late(),
            6 => {
                let Place { bucket, stored } = &self.archive;
                self.old_copy = Some(Place { bucket: bucket.copy(), stored: stored.clone() });
            }
            _ => self.harm(),
        }
    }

    pub fn deliver_late(&mut self) {
        self.second.iter().chain([&self.archive.bucket]).for_each(Bucket::deliver_late);
        std::mem::take(&mut self.late_uploads).into_iter().for_each(|it| self.archive.store(it));
    }

    fn harm(&mut self) {
        let bucket = self.archive.bucket.clone();
        let mut contents = bucket.0.lock();
        let names = contents.objects.keys().filter(|it| !is_empty_object(it));
        let Some(name) = names.choose(&mut self.rng).cloned() else { return };
        let number = name.split('.').next().unwrap_or_default();
        let both = [number.into(), format!("{number}.mark")];
        let may_vanish =
            self.files.is_some() || both.iter().all(|it| contents.objects.contains_key(it));
        let how = self.rng.random_range(0..2 + u8::from(may_vanish));
        self.note("harmed", (&name, how));
        match how {
            0 => drop(contents.objects.insert(name, Bytes::from_static(b"{"))),
            1 => drop(contents.unreadable.insert(name)),
            _ => drop((contents.unreadable.remove(&name), contents.objects.remove(&name))),
        }
    }

    /// A restore or a recovery may lose what its source acknowledged in the next 10 s.
    pub fn may_lose(&self, event: &Event, sources: &[Data]) -> bool {
        let is_near = |it: &Data| {
            let after = it.reach.time_ms + 1..=it.reach.time_ms + LOSS_MS;
            it.timeline == event.timeline && after.contains(&event.time_ms)
        };
        self.given_up.contains(event)
            || self.abandoned.contains(&event.timeline)
            || self.forks.iter().chain(sources).any(is_near)
    }
}

pub async fn look(world: Shared, group: usize) {
    let begin = |world: &World| {
        let Group { data: Data { timeline, jumps, fork, .. }, tenure, .. } = world.writer(group)?;
        let own = Own { jumps: jumps.clone(), fork: *fork, ..Own::new(*timeline) };
        Some((own, tenure.clone(), world.archive.bucket.clone()))
    };
    let Some((own, mut tenure, bucket)) = begin(&world.borrow()) else { return };
    let has_hosts = world.borrow().leases.are_on;
    let mount = has_hosts.then(|| world.borrow().store_of(2 * group, Side::First)).flatten();
    let nonce = world.borrow_mut().rng.random();
    let extents = async { Ok(world.borrow().archive.extents()) };
    let standing = match mount {
        Some(mount) => tenure.look(&mount, &own, extents, nonce).await,
        None => tenure.look(&bucket, &own, extents, nonce).await,
    };

    let (mut world, timeline) = (world.borrow_mut(), own.timeline);
    world.groups[group].tenure = tenure;
    match standing {
        Ok(Standing::Replaced(by) | Standing::Conflicting(by)) => {
            assert!(world.named.contains(&timeline), "a live chain is stopped unnamed: {timeline}");
            world.groups[group].has_alarm = true;
            world.note("stopped", (timeline.to_string(), by));
        }
        Ok(Standing::Contested(number)) => world.note("contested", number),
        _ => {}
    }
}
