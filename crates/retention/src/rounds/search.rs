//! A seeded search over a leader's uploads and drops, through elections, while the second store, the
//! other replicas and the other group hang and come back.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::bail;
use kestrel_archive::{
    Archive,
    testing::{Fault, Places},
};
use kestrel_protocol::{Position, Role};
use kestrel_raft::{Error, MemoryTables};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::{Group, Rounds};
use crate::{Progress, Segment, Step, sealed};

const SEEDS: u64 = 30;
const SECONDS: usize = 300;
const WINDOW: Duration = Duration::from_secs(10);
const HANG: Duration = Duration::from_secs(100);
/// A leader stores each sealed segment within this long, on the search's own clock.
const UPLOAD_MS: u64 = 2_000;

struct Model {
    began: Instant,
    archive: Archive,
    state: RefCell<(Progress, MemoryTables)>,
    leads: Cell<bool>,
    is_answered: Cell<bool>,
}

impl Model {
    async fn ask_another_node(&self) -> anyhow::Result<()> {
        if !self.is_answered.get() {
            sleep(HANG).await;
            bail!("no answer");
        }
        Ok(())
    }

    fn add_segment(&self) -> Segment {
        let (progress, tables) = &mut *self.state.borrow_mut();
        let end = Position(progress.open.end.0 + 1);
        progress.open.add(end, vec![1; 50].into(), self.now_ms(), tables);
        let segment = progress.open;
        progress.seal(tables);
        segment
    }
}

impl Group for Model {
    fn is_leading(&self) -> bool {
        self.leads.get()
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    async fn progress(&self) -> Option<Progress> {
        Some(self.state.borrow().0)
    }

    async fn sealed(&self, first: Position, most: usize) -> Vec<Segment> {
        sealed(&self.state.borrow().1, first).take(most).collect()
    }

    async fn needed_from_ms(&self) -> anyhow::Result<u64> {
        self.ask_another_node().await.map(|()| u64::MAX)
    }

    async fn propose(&self, step: Step) -> Result<(), Error> {
        let (progress, tables) = &mut *self.state.borrow_mut();
        self.is_leading().then(|| _ = progress.apply(step, tables)).ok_or(Error::NoQuorum)
    }

    async fn upload(&self, segment: Segment) -> anyhow::Result<()> {
        let object = segment.object(&self.state.borrow().1);
        Ok(self.archive.store(&segment.name(), object.into()).await?)
    }

    async fn check_shared(&self, _: Position) -> anyhow::Result<()> {
        self.ask_another_node().await
    }
}

/// Returns how many segments were dropped.
async fn disturb(seed: u64, group: &Model, places: &Places) -> u64 {
    let (mut rng, mut segments, mut elected_ms) = (StdRng::seed_from_u64(seed), Vec::new(), 0);
    let has = |store: usize, segment: &Segment| {
        places.stores[store].objects().contains_key(&format!("log/{}", segment.name()))
    };
    for _ in 0..SECONDS {
        match rng.random_range(0..60) {
            0 => places.stores[1].set_faults(|_, _| Some(Fault::Slow(HANG))),
            1 => places.stores[1].set_faults(|_, _| Some(Fault::Away)),
            2..8 => places.stores[1].set_faults(|_, _| None),
            drawn @ 8..14 => group.is_answered.set(drawn > 8),
            drawn @ 14..30 => group.leads.set(drawn > 14),
            _ => {}
        }
        segments.push(group.add_segment());
        sleep(Duration::from_secs(1)).await;
        if !group.is_leading() {
            elected_ms = group.now_ms();
        }
        let is_due = |it: &&Segment| it.last_ms.max(elected_ms) + UPLOAD_MS <= group.now_ms();
        let due = segments.iter().rfind(is_due);
        assert!(due.is_none_or(|it| has(0, it)), "seed {seed}: an upload has been held up");
        let dropped = &segments[..group.state.borrow().0.kept_from.0 as usize];
        assert!(dropped.iter().all(|it| has(1, it)), "seed {seed}: a drop has left one copy");
    }
    group.state.borrow().0.kept_from.0
}

#[tokio::test(start_paused = true)]
async fn every_seed_uploads_while_the_second_store_hangs() {
    let mut dropped = 0;
    for seed in 0..SEEDS {
        let (places, mut tables) = (Places::new(2, "log"), MemoryTables::default());
        let group = &Model {
            began: Instant::now(),
            archive: places.follow_with_second(0, 1),
            state: (Progress::begin(Segment::default(), &mut tables), tables).into(),
            leads: true.into(),
            is_answered: true.into(),
        };
        let rounds = Rounds { group, role: Role::Log, archive: &group.archive, window: WINDOW };
        tokio::select! {
            biased;
            () = rounds.run(|_| ()) => unreachable!(),
            count = disturb(seed, group, &places) => dropped += count,
        }
    }
    assert!(dropped > SEEDS, "segments are seldom dropped");
}
