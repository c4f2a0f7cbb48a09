//! Cold tables against a model, through freezes, merges, restarts, lost files and a failing archive.

use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_archive::testing::{Fault, Memory};
use kestrel_disk::{Slice, Store};
use kestrel_machine::{MemoryTables, ReadTables, Table, runs};
use kestrel_node::Health;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;

use crate::{ColdTables, Places, Remote, RunFile, RunFolder, Scrub, find_loss, upkeep::catch_up};

const LIST: Table = Table("list");
/// One has random keys, and the other rising ones.
const COLD: [(Table, usize); 2] = [(Table("ids"), 2), (Table("blocks"), 3)];

struct World {
    home: TempDir,
    archive: Memory,
    store: Arc<Store>,
    cold: Arc<ColdTables>,
    list: MemoryTables,
    model: BTreeMap<(usize, Vec<u8>), Vec<u8>>,
    rng: StdRng,
}

fn open(home: &TempDir, store: &Arc<Store>, archive: &Memory) -> Arc<ColdTables> {
    let folder = RunFolder::in_data_dir(home.path());
    folder.fetch_from(Remote::archive(archive.archive("chain")));
    let places = Places { cold: COLD.into(), list: 0, own: 1 };
    ColdTables::open(store.clone(), folder, places).unwrap().into()
}

impl World {
    async fn new(seed: u64) -> Self {
        let (home, archive) = (TempDir::new().unwrap(), Memory::default());
        let tables = ["list", "own", "ids", "blocks"].map(kestrel_disk::Table::plain);
        let store = Arc::new(Store::create(&home.path().join("store"), &tables, 1 << 20).unwrap());
        let (cold, (list, model)) = (open(&home, &store, &archive), Default::default());
        let world =
            Self { home, archive, store, cold, list, model, rng: StdRng::seed_from_u64(seed) };
        world.catch_up().await.unwrap();
        world
    }

    /// One run has been listed and settled.
    async fn with_a_run() -> Self {
        let mut world = Self::new(0).await;
        world.write(2_000);
        assert!(world.freeze().await);
        world.catch_up().await.unwrap();
        world
    }

    fn restart(&mut self) {
        self.cold = open(&self.home, &self.store, &self.archive);
    }

    fn lose_files(&mut self) {
        fs::remove_dir_all(self.home.path().join("cold")).ok();
        self.restart();
    }

    fn write(&mut self, count: usize) {
        let mut batch = self.store.batch();
        for _ in 0..count {
            let (table, key) = match self.rng.random_ratio(1, 8) {
                true => (3, (self.model.len() as u64).to_be_bytes().to_vec()),
                false => {
                    (2, self.rng.random::<[u8; 20]>()[..self.rng.random_range(16..=20)].into())
                }
            };
            let len =
                if self.rng.random_ratio(1, 500) { 5_000 } else { self.rng.random_range(0..9) };
            let value = vec![self.rng.random::<u8>(); len];
            batch.insert(table, Slice::new(&key), Slice::new(&value));
            self.model.insert((table, key), value);
        }
        batch.commit().unwrap();
    }

    async fn list(&mut self, run: Arc<RunFile>, merged: &[u64]) {
        run.upload(&self.archive.archive("chain")).await.unwrap();
        runs::add(LIST, run.run, merged, &mut self.list);
        let mut batch = self.store.batch();
        batch.insert(0, runs::KEY.into(), Slice::new(&self.list.get(LIST, runs::KEY).unwrap()));
        batch.commit().unwrap();
    }

    async fn freeze(&mut self) -> bool {
        let Some(run) = self.cold.freeze(&CancellationToken::new()).unwrap() else { return false };
        self.list(run, &[]).await;
        true
    }

    /// As another replica would, so the result is not on this disk.
    async fn merge(&mut self) -> bool {
        let Some(runs) = (0..ColdTables::CLASSES).find_map(|it| self.cold.mergeable(it)) else {
            return false;
        };
        let run = self.cold.merge(&runs, &CancellationToken::new()).unwrap();
        self.list(run, &Vec::from_iter(runs.iter().map(|it| it.run.id))).await;
        self.cold.folder.tidy().unwrap();
        true
    }

    async fn catch_up(&self) -> std::io::Result<()> {
        catch_up(self.cold.clone(), &mut Arc::default()).await
    }

    fn get(&self, table: usize, key: &[u8]) -> Option<Vec<u8>> {
        let hot = self.store.get(&self.store.snapshot(), table, key).unwrap();
        hot.map(|it| it.to_vec()).or_else(|| self.cold.get(table, key).map(Into::into))
    }

    fn check(&self, step: usize) {
        for ((table, key), value) in self.model.iter().step_by(step) {
            assert_eq!(self.get(*table, key).as_ref(), Some(value));
            assert_eq!(self.get(*table, &[&key[..], b"new"].concat()), None);
        }
        assert_eq!(self.cold.problem(), None);
    }

    fn hot_rows(&self) -> usize {
        let all = (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded);
        COLD.iter().map(|it| self.store.rows(&self.store.snapshot(), it.1, all).count()).sum()
    }

    fn set_away(&self, is_away: bool) {
        self.archive.set_faults(move |_, _| is_away.then_some(Fault::Away));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_row_is_found_through_any_history_and_only_lost_files_need_the_archive() {
    for seed in 0..2 {
        let (mut world, mut merges, mut has_lost_files) = (World::new(seed).await, 0, false);
        for _ in 0..400 {
            match world.rng.random_range(0..16) {
                0..4 => world.write(300),
                4..8 => _ = world.freeze().await,
                8..10 => merges += usize::from(world.merge().await),
                10..14 => has_lost_files = world.catch_up().await.map(|()| false).unwrap(),
                14 => world.restart(),
                _ => (world.lose_files(), has_lost_files = true).1,
            }
            world.set_away(!has_lost_files);
            world.check(97);
            world.set_away(false);
        }
        world.check(1);
        let at = world.store.snapshot();
        let thawed = (0..4).filter(|table| *table != 1).flat_map(|table| {
            let rows = world.cold.thawed(&at, table).map(Result::unwrap);
            rows.map(move |(key, value)| ((table, key.to_vec()), value.to_vec()))
        });
        assert!(thawed.eq(world.model.clone()) && merges > 0, "seed {seed}, {merges} merges");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_takes_the_hot_rows_and_a_new_key_needs_only_its_filters() {
    let mut world = World::with_a_run().await;
    assert_eq!(world.hot_rows(), 128);
    assert!(!world.freeze().await);
    world.lose_files();
    world.cold.fetch_filters().await.unwrap();
    world.set_away(true);
    let needs_more = |_: &u32| {
        let (cold, key) =
            (open(&world.home, &world.store, &world.archive), world.rng.random::<[u8; 20]>());
        cold.get(2, &key).is_some() || cold.problem().is_some()
    };
    assert!((0..3_000).filter(needs_more).count() < 15);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_cannot_be_read_is_never_taken_for_an_absent_one() {
    let mut world = World::with_a_run().await;
    let whole = world.archive.objects().clone();
    for name in whole.keys().filter(|it| !is_parity(it)) {
        world.archive.objects().retain(|name, _| !is_parity(name));
        world.archive.objects().insert(name.clone(), flipped(&whole[name]));
        world.lose_files();
        let lost = world.model.keys().find(|(table, key)| world.get(*table, key).is_none());
        assert!(lost.is_some() && world.cold.problem().unwrap().contains(name), "{name}");
        assert!(!world.cold.has_met_outage() && world.catch_up().await.is_err());
        *world.archive.objects() = whole.clone();
    }
}

impl World {
    /// Rows that are in a run, and not hot.
    fn old_rows(&self) -> impl Iterator<Item = (&(usize, Vec<u8>), &Vec<u8>)> {
        let at = self.store.snapshot();
        let is_old = move |table, key: &[u8]| self.store.get(&at, table, key).unwrap().is_none();
        self.model.iter().filter(move |((table, key), _)| is_old(*table, key))
    }
}

/// A read that kept the only thread would keep it from the fetch.
#[test]
fn any_number_of_reads_await_old_rows_with_no_thread() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut world = World::with_a_run().await;
        world.lose_files();
        let read = async |((table, key), value): (&(usize, Vec<u8>), &Vec<u8>)| {
            let (cold, table, key) = (world.cold.clone(), *table, key.clone());
            let read =
                move || [key.clone(), [&key[..], b"new"].concat()].map(|it| cold.get(table, &it));
            assert_eq!(
                crate::read_off_thread(read).await.unwrap(),
                [Some(value.clone().into()), None]
            );
        };
        assert!(futures::future::join_all(world.old_rows().map(read)).await.len() > 1_000);
    });
}

#[tokio::test]
async fn a_read_that_awaits_a_row_fails_while_the_archive_is_away_and_harms_no_later_one() {
    let mut world = World::with_a_run().await;
    world.lose_files();
    let ((table, key), value) = world.old_rows().next().unwrap();
    let read = || crate::read(|| world.cold.get(*table, key));
    world.set_away(true);
    assert!(read().await.is_err());
    world.set_away(false);
    assert_eq!(read().await.unwrap(), Some(value.clone().into()));
}

#[tokio::test]
async fn a_scan_that_stops_at_each_row_that_it_lacks_gets_them_all() {
    let mut world = World::with_a_run().await;
    world.lose_files();
    let rows = || world.old_rows().map_while(|((table, key), _)| world.cold.get(*table, key));
    assert_eq!(crate::read(|| rows().count()).await.unwrap(), world.old_rows().count());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_is_away_is_never_taken_for_one_that_has_lost_a_row() {
    let mut world = World::with_a_run().await;
    world.lose_files();
    world.set_away(true);
    assert!(world.model.keys().any(|(table, key)| world.get(*table, key).is_none()));
    assert!(world.cold.has_met_outage());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_fetches_nothing_of_a_merged_run_that_its_disk_has_no_room_for() {
    let mut world = World::with_a_run().await;
    let (disk, old) = (rustix::fs::statvfs(world.home.path()).unwrap(), world.cold.served()[0].run);
    let outline = runs::Object { offset: disk.f_blocks * disk.f_frsize, ..old.outline };
    let merged = world.cold.folder.open(runs::Run { id: !old.id, outline, ..old }).unwrap();
    let refusal = merged.fetch_all().await.unwrap_err().to_string();
    assert!(refusal.contains("free bytes"), "{refusal}");
    world.write(10);
    world.check(1);
}

fn is_parity(name: &str) -> bool {
    name.contains("parity")
}

fn flipped(bytes: &[u8]) -> Bytes {
    bytes.iter().map(|byte| byte ^ 1).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_object_that_nobody_has_is_rebuilt_and_archived_again() {
    let mut world = World::with_a_run().await;
    let (archive, whole) = (world.archive.archive("chain"), world.archive.objects().clone());
    for (name, bytes) in &whole {
        for damaged in [Some(flipped(bytes)), None] {
            world.archive.objects().remove(name);
            world.archive.objects().extend(damaged.map(|it| (name.clone(), it)));
            world.lose_files();
            assert_eq!(find_loss(&archive, &[world.cold.served()[0].run]).await, Ok(None));
            world.check(1);
            world.catch_up().await.unwrap();
        }
        world.cold.served()[0].mend_listed(&archive, drop).await.unwrap();
        assert!(*world.archive.objects() == whole, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_anywhere_on_the_disk_is_mended_from_the_archive() {
    let world = World::with_a_run().await;
    let run = world.cold.served()[0].run;
    let path = world.home.path().join(format!("cold/{:016x}", run.id));
    let (whole, file) =
        (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    for offset in (0..run.outline.offset).step_by(1_999) {
        file.write_all_at(&[!whole[offset as usize]], offset).unwrap();
        world.check(1);
        assert!(fs::read(&path).unwrap() == whole);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_loss_in_the_archive_is_found_and_mended_from_the_disk() {
    let world = World::with_a_run().await;
    let (archive, run) = (world.archive.archive("chain"), world.cold.served()[0].clone());
    let whole = world.archive.objects().clone();
    for (name, bytes) in whole.iter().filter(|(name, _)| !is_parity(name)) {
        for cut in [None, Some(bytes.slice(1..))] {
            world.archive.objects().retain(|name, _| !is_parity(name));
            assert_eq!(find_loss(&archive, &[run.run]).await, Ok(None));
            world.archive.objects().remove(name);
            world.archive.objects().extend(cut.map(|cut| (name.clone(), cut)));
            assert!(find_loss(&archive, &[run.run]).await.unwrap().is_some());
            let reports = std::cell::Cell::new(0);
            let report = |_| {
                assert_ne!(world.archive.objects().get(name), Some(bytes), "it came too late");
                reports.set(reports.get() + 1);
            };
            run.mend_listed(&archive, report).await.unwrap();
            assert_eq!(reports.get(), 1);
        }
    }
    world.archive.objects().values_mut().for_each(|it| *it = vec![7; it.len()].into());
    let mut scrub = Scrub::default();
    for _ in 0..whole.len() {
        let due = scrub.next(|| world.cold.served(), Duration::from_millis(10)).await;
        run.mend_read(&archive, due.unwrap().unwrap().1, drop).await.unwrap();
    }
    assert!(*world.archive.objects() == whole);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_shows_at_once_what_the_tables_of_a_copy_lack() {
    let (empty, mut copied) = (World::new(0).await, World::with_a_run().await);
    copied.lose_files();
    copied.set_away(true);
    let tables = Arc::new(parking_lot::Mutex::new(empty.cold.clone()));
    let (health, present) =
        (Health::new("ledger-1", kestrel_protocol::Role::Ledger), tables.clone());
    let mut keeping = std::pin::pin!(crate::keep(move || present.lock().clone(), &health));
    assert!(futures::poll!(&mut keeping).is_pending());
    let lacking = || health.status().details.remove("coldRunsToFetch");
    assert_eq!(lacking(), None);
    *tables.lock() = copied.cold.clone();
    assert_eq!(lacking(), Some(1.into()));
}
